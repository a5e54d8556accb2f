"""Finds the connections that clones may find closed, and notes which code makes each of the others, to name it."""

import gc
import os
import sys

# These connect in native code, so no call shows that a connection is theirs.
NATIVE_CLIENTS = "psycopg psycopg2 MySQLdb oracledb pyodbc pymssql confluent_kafka grpc".split()
AF_UNIX = SOCK_STREAM = 1

# By the socket's inode, the package that connected it.
owners = {}
restore_socket_class = None


def record():
    """This must come before `socket` is imported, which derives its class from this one."""
    global restore_socket_class
    import _socket

    NativeSocket = _socket.socket

    class WatchedSocket(NativeSocket):
        __slots__ = ()

        def connect(self, address):
            try:
                return NativeSocket.connect(self, address)
            finally:
                note_owner(self)

        def connect_ex(self, address):
            result = NativeSocket.connect_ex(self, address)
            note_owner(self)
            return result

    def restore_socket_class():
        del WatchedSocket.connect, WatchedSocket.connect_ex
        _socket.socket = NativeSocket

    _socket.socket = WatchedSocket


def note_owner(socket):
    """The owner is the nearest caller outside the standard library, or else asyncio if it runs the call as a task."""
    # A library that wraps `connect` may still call ours after init.
    if not restore_socket_class or socket.type != SOCK_STREAM or socket.family == AF_UNIX:
        return
    frame = sys._getframe(2)
    while frame and str(frame.f_globals.get("__name__")).partition(".")[0] in sys.stdlib_module_names:
        # The code that runs an event loop is not the code that started the task.
        if frame.f_globals["__name__"] == "asyncio.events":
            break
        frame = frame.f_back
    if frame and socket.fileno() >= 0:
        owners[os.fstat(socket.fileno()).st_ino] = str(frame.f_globals.get("__name__")).partition(".")[0]


def open_sockets():
    """The descriptor of each, by inode."""
    sockets = {}
    for fd in map(int, os.listdir("/proc/self/fd")):
        try:
            if (name := os.readlink(f"/proc/self/fd/{fd}")).startswith("socket:"):
                sockets.setdefault(int(name[8:-1]), fd)
        except OSError:
            pass  # It has been closed, as the listing's own descriptor has.
    return sockets


def pooled():
    """The descriptors of the idle HTTP/1 connections in the pools of `urllib3` and `httpcore`.

    These pools check a connection before they use it, and make a new one if it has been closed.
    """
    if not owners:
        return []
    sockets = []
    try:
        for pool in instances_of("urllib3", "HTTPConnectionPool"):
            sockets += [it.sock for it in (pool.pool.queue if pool.pool else ()) if it]
        for pool in instances_of("httpcore", "ConnectionPool"):
            idle = [it._connection for it in pool.connections if it.is_idle()]
            streams = [it._network_stream for it in idle if type(it).__name__ == "HTTP11Connection"]
            sockets += [stream.get_extra_info("socket") for stream in streams]
    except AttributeError:
        pass  # A release that keeps them in another way prevents cloning.
    return [socket.fileno() for socket in sockets if socket]


def instances_of(module, name):
    classes = [kind] if isinstance(kind := getattr(sys.modules.get(module), name, None), type) else []
    for kind in classes:
        classes += kind.__subclasses__()
    # Each instance refers to its class.
    return [it for it in gc.get_referrers(*classes) if type(it) in classes] if classes else []


def culprits():
    """The packages whose connections prevent cloning, as a phrase."""
    closable = pooled()
    inodes = [inode for inode, fd in open_sockets().items() if fd not in closable]
    if found := {owners[inode] for inode in inodes if inode in owners}:
        hint = (
            ", which may have a response that was not read to its end"
            if found & {"urllib3", "httpcore"}
            else ""
        )
        return ", in " + " and ".join(sorted(found)) + hint
    loaded = [name for name in NATIVE_CLIENTS if name in sys.modules]
    return ", probably in " + " or ".join(loaded) if loaded else ""


def finish():
    global restore_socket_class
    if restore_socket_class:
        restore_socket_class()
        restore_socket_class = None
