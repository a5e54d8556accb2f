import socket
from collections import defaultdict
from dataclasses import dataclass, field
from urllib.parse import urlsplit

import h2.connection
import h2.events


def dial(url, source="127.0.0.1"):
    """A bare connection. Every address in 127.0.0.0/8 is this machine's, so `source` can play a stranger."""
    address = urlsplit(url)
    return socket.create_connection((address.hostname, address.port), 60, (source, 0))


@dataclass
class Exchange:
    headers: dict = field(default_factory=dict)
    body: bytes = b""
    ended: bool = False

    @property
    def status(self):
        return int(self.headers.get(":status", 0))


class Uncounted(h2.connection.H2Connection):
    """h2 counts all streams to open one. A flood would use up the 20 s that a stranger's connection has."""

    open_outbound_streams = 0


class Http2:
    """An HTTP/2 client that does only what it is told, so that it can also misbehave."""

    def __init__(self, connection):
        self.socket = connection
        self.h2 = Uncounted()
        self.h2.initiate_connection()
        self.streams = defaultdict(Exchange)
        self.takes_bodies = True
        self.sync()

    def start(self, request, body=None, end=True):
        """Sends one of botocore's signed requests, or with `body` another body under its signature."""
        url, body = urlsplit(request.url), (request.body or b"") if body is None else body
        head = {":method": request.method, ":scheme": url.scheme, ":authority": url.netloc, ":path": url.path}
        stream = self.h2.get_next_available_stream_id()
        self.h2.send_headers(stream, [*head.items(), *request.headers.items()])
        while body and not self.streams[stream].ended:
            room = min(self.h2.local_flow_control_window(stream), self.h2.max_outbound_frame_size)
            if room:
                self.h2.send_data(stream, body[:room])
                body = body[room:]
            else:
                self.pump()
        if end and not self.streams[stream].ended:
            self.h2.end_stream(stream)
        self.socket.sendall(self.h2.data_to_send())
        return self.streams[stream]

    def finish(self, exchange):
        while not exchange.ended:
            self.pump()
        return exchange

    def sync(self):
        """Returns when the server has read all that was sent."""
        self.h2.ping(b"in step?")
        while not any(isinstance(event, h2.events.PingAckReceived) for event in self.pump()):
            pass

    def pump(self):
        self.socket.sendall(self.h2.data_to_send())
        received = self.socket.recv(1 << 20)
        if not received:
            raise ConnectionResetError("the server hung up")
        events = self.h2.receive_data(received)
        for event in events:
            match event:
                case h2.events.ResponseReceived(stream_id=stream, headers=headers):
                    self.streams[stream].headers = {name.decode(): value.decode() for name, value in headers}
                case h2.events.DataReceived(stream_id=stream, data=data):
                    self.streams[stream].body += data
                    if self.takes_bodies:
                        self.h2.acknowledge_received_data(event.flow_controlled_length, stream)
                case h2.events.StreamEnded(stream_id=stream) | h2.events.StreamReset(stream_id=stream):
                    self.streams[stream].ended = True
        return events
