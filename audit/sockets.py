"""What the kernel knows of a socket, which stays true however late this process gets to look.

Hundreds of Python threads take turns, so an answer can lie unread for a second.
"""

import contextlib
import socket
import struct
import threading
import time

from botocore import awsrequest

TICK_S = 0.01  # The kernel counts in ticks of at most this long.
LAST_DATA_RECEIVED = struct.Struct("52xI")  # In `struct tcp_info`: how many milliseconds ago.
LAST_DATA_SENT_AND_RECEIVED = struct.Struct("44xI4xI")

# Of the request that this thread is making.
request = threading.local()


def unread_for(link):
    """At least how many seconds ago the last byte came."""
    info = link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, LAST_DATA_RECEIVED.size)
    [milliseconds] = LAST_DATA_RECEIVED.unpack(info)
    return max(0, milliseconds / 1000 - TICK_S)


def round_trip(link: socket.socket) -> float:
    """The seconds from the last byte that was sent to the last that came, to within a tick."""
    info = link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, LAST_DATA_SENT_AND_RECEIVED.size)
    sent_ms_ago, received_ms_ago = LAST_DATA_SENT_AND_RECEIVED.unpack(info)
    return (sent_ms_ago - received_ms_ago) / 1000


def note_departure() -> None:
    """Stamped before the request's first packet, so a slow accept or read still counts against the server."""
    request.departed = getattr(request, "departed", None) or time.time()


class Connection(awsrequest.AWSHTTPConnection):
    opened = None

    def connect(self):
        note_departure()
        super().connect()
        request.connected = self.opened = time.time()

    def send(self, data: bytes) -> None:
        note_departure()
        super().send(data)


class Pool(awsrequest.AWSHTTPConnectionPool):
    """Botocore's own, which also notes when a request's connection was opened and when its answer came."""

    ConnectionCls = Connection

    def _get_conn(self, timeout=None):
        connection = super()._get_conn(timeout)
        request.connected = connection.opened if connection.sock else None
        return connection

    def _put_conn(self, connection):
        """The whole answer has been read, and no other thread can have used the connection yet."""
        if connection and connection.sock:
            with contextlib.suppress(OSError):
                waited = unread_for(connection.sock)
                request.arrived = time.time() - waited
                request.took = round_trip(connection.sock)
        super()._put_conn(connection)


def watch_botocore():
    awsrequest.AWSHTTPConnectionPool = Pool
