"""Notes which code makes each connection during a template's init. Clones find it closed, which that code must survive."""

import gc
import os
import sys

# These check a pooled connection before they use it, and make a new one if it has been closed.
RECONNECTING_MODULES = frozenset(["urllib3.util.connection", "httpcore._backends.sync", "redis.connection"])
# These connect in native code, so no call shows that a connection is theirs.
NATIVE_CLIENTS = "psycopg psycopg2 MySQLdb oracledb pyodbc pymssql confluent_kafka grpc".split()
AF_UNIX = SOCK_STREAM = 1

# By the socket's inode: the module that connected it, and the line if that is the function's own code.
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
                note_owner(self, self.fileno())

        def connect_ex(self, address):
            result = NativeSocket.connect_ex(self, address)
            note_owner(self, self.fileno())
            return result

        def _accept(self):
            fd, address = NativeSocket._accept(self)
            note_owner(self, fd)
            return fd, address

    def restore_socket_class():
        del WatchedSocket.connect, WatchedSocket.connect_ex, WatchedSocket._accept
        _socket.socket = NativeSocket

    _socket.socket = WatchedSocket


def note_owner(socket, fd):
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
    if fd < 0 or not frame:
        return
    module = str(frame.f_globals.get("__name__"))
    handler_package = os.environ["_HANDLER"].replace("/", ".").partition(".")[0]
    is_own = module.partition(".")[0] == handler_package or not frame.f_globals.get("__package__")
    line = f"{frame.f_code.co_filename.removeprefix('/var/task/')}:{frame.f_lineno}"
    owners[os.fstat(fd).st_ino] = module, is_own and line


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


def closable(closed_by_fork_handlers):
    """The descriptors of the connections that clones may find closed."""
    return [
        fd
        for inode, fd in open_sockets().items()
        if inode in closed_by_fork_handlers or (inode in owners and may_be_closed(*owners[inode]))
    ]


def may_be_closed(module, own_line):
    # httpcore checks only the connections that speak HTTP/1.
    return own_line or (module in RECONNECTING_MODULES and not ("httpcore" in module and "h2" in sys.modules))


def open_owners():
    return [owners[inode] for inode in open_sockets() if inode in owners] if owners else []


def has_unread_response():
    """Clones would take the end of a closed connection for the end of the response."""
    if not open_owners() or not is_any_response_open():
        return False
    gc.collect()
    return is_any_response_open()


def is_any_response_open():
    return any(not it.isclosed() for it in instances_of("http.client", "HTTPResponse")) or any(
        not (it.is_idle() or it.is_closed()) for it in instances_of("httpcore", "HTTP11Connection")
    )


def instances_of(module, name):
    classes = [kind] if isinstance(kind := getattr(sys.modules.get(module), name, None), type) else []
    for kind in classes:
        classes += kind.__subclasses__()
    # Each instance refers to its class.
    return [it for it in gc.get_referrers(*classes) if type(it) in classes] if classes else []


def culprits():
    """The packages whose connections prevent cloning, as a phrase."""
    if found := {
        module.partition(".")[0] for module, line in open_owners() if not may_be_closed(module, line)
    }:
        return ", in " + " and ".join(sorted(found))
    loaded = [name for name in NATIVE_CLIENTS if name in sys.modules]
    return ", probably in " + " or ".join(loaded) if loaded else ""


def finish():
    """Returns, as bytes, the lines of the function's own code whose connections are still open."""
    global restore_socket_class
    if restore_socket_class:
        restore_socket_class()
        restore_socket_class = None
    return ", ".join(sorted({line for _, line in open_owners() if line})).encode(errors="replace")
