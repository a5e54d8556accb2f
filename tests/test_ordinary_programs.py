"""What the sandbox refuses or lacks, it refuses in a way that ordinary programs carry on from."""

from harness import eventually, require, run, zip_of

HANDLER = """
import ctypes.util, errno, fcntl, os, pwd, select, signal, socket, subprocess, termios, uuid
libc = ctypes.CDLL(None, use_errno=True)
by_name = ctypes.CDLL(ctypes.util.find_library("c"))

def c(function, *arguments):
    result = getattr(libc, function)(*arguments)
    return errno.errorcode[ctypes.get_errno()] if result == -1 else result

def handler(event, context):
    os.chdir("/tmp")
    if "script" in event:
        return subprocess.getoutput(event["script"])
    with open("file", "w+b", buffering=0) as file, open(__file__, "rb") as source, socket.socket() as tcp:
        try:
            return eval(event["expression"])
        except OSError as error:
            return errno.errorcode[error.errno]
"""
SCRIPTS = {
    "install -m 750 /var/task/index.py a && sed -i s/a/b/ a && cp -a a b && mv b c && stat -c %a c": "750",
    "cp -rp /var/task d && tar --acls --xattrs -cf e d && tar -xpf e && gzip e && sync && sync -f d": "",
    "chown root a": "chown: changing ownership of 'a': Operation not permitted",
    "echo line >log; timeout 1 tail -f log 2>/dev/null": "line",
    "echo 2>/dev/null >/dev/full || head -c2 /dev/full | wc -c": "2",
    "cat /proc/mounts /etc/mtab /proc/net/dev | grep -c -e ' /tmp ' -e lo:": "3",
    "cat /proc/{uptime,loadavg} | wc -w; test -f /proc/cpuinfo && grep -c sse2 /proc/cpuinfo": "7\n1",
}
EXPRESSIONS = {
    "os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_SEQUENTIAL)": None,
    "os.setxattr('file', 'user.origin', b'x')": "ENOTSUP",
    "os.chown('file', os.getuid(), -1), os.setreuid(-1, os.getuid())": [None, None],
    "os.fchown(file.fileno(), -1, 0)": "EPERM",
    "os.setuid(0)": "EPERM",
    "os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))": None,
    "os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))": "EPERM",
    "c('sigqueue', os.getpid(), signal.SIGURG, 0), c('personality', -1), c('prctl', 29, 1000)": [0, 0, 0],
    "c('shmget', 0, 4096, 0o600), c('mincore', 0, 0, 0)": ["ENOSYS"] * 2,
    "len(fcntl.ioctl(tcp, termios.FIOASYNC, bytes(4)))": 4,
    "tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)": None,
    "os.sendfile(file.fileno(), source.fileno(), 1, 6), open('file').read(), source.tell()": [6, "import", 0],
    "c('inotify_add_watch', c('inotify_init'), b'/var/task', 2) > 0": True,
    "c('inotify_add_watch', c('inotify_init'), b'/tmp', 2)": "ENOSPC",
    "socket.if_nameindex(), socket.if_nametoindex('lo')": [[[1, "lo"]], 1],
    "uuid.UUID(open('/proc/sys/kernel/random/uuid').read().strip()).version": 4,
    "by_name.getifaddrs(ctypes.byref(ctypes.c_void_p())), by_name.get_nprocs(), by_name.abs(-7)": [0, 1, 7],
    "by_name.inotify_add_watch(by_name.inotify_init(), b'/var/task', 2) > 0": True,
    "pwd.getpwuid(0).pw_name": "root",
}
JAVA = """
import java.net.*;
import java.nio.file.*;
public class Framework {
    public String start(Object event) throws Exception {
        Path.of("/var/task").register(FileSystems.getDefault().newWatchService(), StandardWatchEventKinds.ENTRY_MODIFY);
        Files.copy(Path.of("/var/task/Framework.class"), Path.of("/tmp/copy"), StandardCopyOption.COPY_ATTRIBUTES);
        var loopback = NetworkInterface.getByInetAddress(InetAddress.getLocalHost());
        return loopback.getName() + " " + loopback.isUp() + " " + loopback.getHardwareAddress();
    }
}
"""


def test_commands_work_without_complaint(tenant):
    tenant.deploy(code=zip_of({"index.py": HANDLER}), Timeout=60)
    script = "\necho; echo ---\n".join(SCRIPTS)
    printed = tenant.invoke(event={"script": script}).result.split("---")
    assert dict(zip(SCRIPTS, map(str.strip, printed))) == SCRIPTS


def test_calls_succeed_or_fail_as_libraries_expect(tenant):
    tenant.deploy(code=zip_of({"index.py": HANDLER}))
    assert {each: tenant.invoke(event={"expression": each}).result for each in EXPRESSIONS} == EXPRESSIONS


def test_a_library_finds_its_plugin_on_its_own_search_path(tenant, tmp_path):
    require("cc")
    source = '#include <dlfcn.h>\nint load(void) { return dlopen("plugin.so", RTLD_NOW) != 0; }'
    run(
        "cc", "-xc", "-", "-shared", "-fPIC", "-Wl,-rpath,$ORIGIN/plugins", "-o", tmp_path / "a", input=source
    )
    library = (tmp_path / "a").read_bytes()
    tenant.deploy(code=zip_of({"index.py": HANDLER, "host.so": library, "plugins/plugin.so": library}))
    assert tenant.invoke(event={"expression": "ctypes.CDLL('/var/task/host.so').load()"}).result == 1


def test_java_finds_its_interface_and_watches_its_files(tenant, tmp_path):
    require("javac")
    (tmp_path / "Framework.java").write_text(JAVA)
    run("javac", tmp_path / "Framework.java")
    code = zip_of({"Framework.class": (tmp_path / "Framework.class").read_bytes()})
    tenant.deploy(runtime="java21", code=code, Handler="Framework::start", MemorySize=512, Timeout=60)
    assert tenant.invoke().result == "lo true null"


def test_java_can_ask_for_free_space(tenant, tmp_path):
    require("javac")
    ask = 'return java.nio.file.Files.getFileStore(java.nio.file.Path.of("/tmp")).getTotalSpace();'
    (tmp_path / "Space.java").write_text(
        f"public class Space {{ public long ask() throws Exception {{ {ask} }} }}"
    )
    run("javac", tmp_path / "Space.java")
    code = zip_of({"Space.class": (tmp_path / "Space.class").read_bytes()})
    tenant.deploy(runtime="java21", code=code, Handler="Space::ask", MemorySize=512, Timeout=60)
    assert tenant.invoke().result == 512 << 20


def test_what_a_pools_new_interpreters_print_is_logged(tenant):
    source = """import multiprocessing
pools = []
def handler(event, context):
    pools.append(multiprocessing.Pool(1))
    pools[-1].map(print, ["shipped"])"""
    tenant.deploy(runtime="python3.14", code=zip_of({"index.py": source}), Timeout=60)

    tenant.invoke()

    eventually(lambda: "shipped" in tenant.cli("logs", "sample").stdout)
