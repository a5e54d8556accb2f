"""Python and Node functions whose sandboxes are clones of a template.

The sandbox crate's tests cover each step of cloning, tests/hostile the isolation of clones, and test_network.py
their connections.
"""

import base64
import json
import re
import sys
import textwrap

import pytest
from harness import SAMPLE, at_once, eventually, exclusively, known_bug, run, skip_unless, symptom, zip_of
from harness.code import NODES, PYTHONS
from harness.support import ROOT

pytestmark = pytest.mark.xdist_group("snapstart")

HANDLER = """
import os, time

def handler(event, context):
    time.sleep(event["nap"])
    kind = os.environ["AWS_LAMBDA_INITIALIZATION_TYPE"]
    sandbox = os.environ.get("LANTERNFISH_PRIMING") or context.log_stream_name
    return {"kind": kind, "sandbox": sandbox, "value": eval(event["expression"])}
"""
NODE_HANDLER = """;
exports.handler = async (event, context) => {
  await require("timers/promises").setTimeout(event.nap * 1000);
  const kind = process.env.AWS_LAMBDA_INITIALIZATION_TYPE;
  const sandbox = process.env.LANTERNFISH_PRIMING ?? context.logStreamName;
  return { kind, sandbox, value: (await eval(event.expression)) ?? null };
};
"""
ACCEPTS_OWN_DRAWS = {"Environment": {"Variables": {"LANTERNFISH_ACCEPTED_DRAWS": "index,numpy.random"}}}


@pytest.fixture(scope="module")
def cluster(module_cluster):
    """A worker that has no template yet gives its first invoke an ordinary start, so there is only one."""
    return module_cluster("--workers", 1, "--partitions", 1)


def package(requirement):
    """The files of a package from the index, built for the sandbox's Python."""
    with exclusively(requirement) as folder:
        if not folder.exists():
            for_sandbox = "--python-version 3.11 --only-binary :all: --no-compile --no-deps".split()
            run(sys.executable, "-m", "pip", "install", *for_sandbox, "--target", folder, requirement)
    files = (
        path
        for path in folder.rglob("*")
        if path.is_file() and "tests" not in path.parts[len(folder.parts) :]
    )
    return {str(path.relative_to(folder)): path.read_bytes() for path in files}


class Function:
    """Runs `setup` at import, and evaluates an expression in each invoke."""

    RUNTIME, FILE, HANDLER = "python3.11", "index.py", HANDLER

    def __init__(self, tenant, setup="", files=None, snap_start=True, **settings):
        self.tenant, self.version = tenant, "1" if snap_start else "$LATEST"
        code = zip_of({self.FILE: textwrap.dedent(setup) + self.HANDLER} | (files or {}))
        deploy = tenant.deploy_with_snap_start if snap_start else tenant.deploy
        deploy(code=code, **{"runtime": self.RUNTIME} | settings)

    def invoke(self, expression="0", nap=0, qualifier=None):
        event = {"expression": expression, "nap": nap}
        return self.tenant.invoke(event=event, Qualifier=qualifier or self.version, LogType="Tail")

    def first_answers(self, count, expression):
        """What each of at least `count` sandboxes answered to its first invoke."""
        answers = {}

        def collect():
            for answer in at_once(count, lambda _: self.invoke(expression, nap=0.5).result):
                answers.setdefault(answer["sandbox"], answer)
            return len(answers) >= count

        eventually(collect)
        return list(answers.values())

    def log(self):
        return self.tenant.cli("logs", SAMPLE["FunctionName"]).stdout

    def configuration(self):
        return self.tenant.client.get_function_configuration(**SAMPLE, Qualifier=self.version)


class NodeFunction(Function):
    RUNTIME, FILE, HANDLER = "nodejs20.x", "index.js", NODE_HANDLER


def test_sandboxes_share_what_was_made_at_import_and_nothing_later(tenant):
    function = Function(tenant, "import uuid; MADE, SEEN = uuid.uuid4().hex, []", **ACCEPTS_OWN_DRAWS)

    answers = function.first_answers(12, "SEEN.append(1) or [MADE, len(SEEN)]")

    assert {(answer["kind"], answer["value"][1]) for answer in answers} == {("snap-start", 1)}
    assert len({answer["value"][0] for answer in answers}) == 1
    assert function.invoke(qualifier="$LATEST").result["kind"] == "on-demand"


def test_without_snap_start_each_clone_imports_the_handler(tenant):
    function = Function(tenant, "import uuid; MADE = uuid.uuid4().hex", snap_start=False)
    counts, answers = iter(range(4, 100, 4)), []

    def start_more():
        """An ordinary sandbox's runtime is pid 2, and a clone's is not."""
        answers[:] = function.first_answers(next(counts), "[MADE, os.getpid()]")
        return sum(answer["value"][1] != 2 for answer in answers) >= 4

    eventually(start_more)
    assert {answer["kind"] for answer in answers} == {"on-demand"}
    assert len({answer["value"][0] for answer in answers}) == len(answers)


@pytest.mark.parametrize("deploy", [Function, NodeFunction])
def test_a_clones_first_report_has_its_restore_duration(tenant, deploy):
    tail = base64.b64decode(deploy(tenant).invoke().response["LogResult"]).decode()
    report = tail.splitlines()[-1]
    assert re.search(r"\tRestore Duration: [\d.]+ ms\tBilled Restore Duration: \d+ ms\t", report)
    assert "Init Duration" not in report


@pytest.mark.parametrize("requirement", [None, "snapshot-restore-py==1.0.0"])
def test_hooks_run_with_our_module_and_with_lambdas(tenant, requirement):
    setup = """
        import snapshot_restore_py as hooks
        RAN = []
        hooks.register_before_snapshot(RAN.append, "before, registered first")
        hooks.register_before_snapshot(lambda name: RAN.append(name), name="before, registered last")
        hooks.register_after_restore(RAN.append, "after")
    """
    function = Function(tenant, setup, files=requirement and package(requirement))

    ran, file = function.invoke("[RAN, hooks.__file__]").result["value"]

    assert ran == ["before, registered last", "before, registered first", "after"]
    assert file.startswith("/var/task/") == bool(requirement)
    assert function.invoke("RAN", qualifier="$LATEST").result["value"] == []


def test_a_hook_that_fails_after_restore_fails_the_invoke(tenant):
    function = Function(tenant, "import snapshot_restore_py as hooks; hooks.register_after_restore(int, 'x')")
    error = function.invoke().error
    assert error["errorType"] == "Runtime.AfterRestoreError" and "ValueError" in error["errorMessage"]


def test_an_import_that_fails_is_reported_as_without_snap_start(tenant):
    assert (
        Function(tenant, "import no_such_module").invoke().error["errorType"] == "Runtime.ImportModuleError"
    )


def test_clones_do_not_repeat_one_anothers_random_values(tenant):
    # With this much memory, numpy starts threads of its own.
    setup = """
        import numpy, random, secrets, ssl, tempfile, uuid

        def tls_secrets():
            # The random field and the public X25519 key of a ClientHello.
            sent = ssl.MemoryBIO()
            try:
                TLS.wrap_bio(ssl.MemoryBIO(), sent, server_hostname="example.com").do_handshake()
            except ssl.SSLWantReadError:
                hello = sent.read()
            key_at = hello.rindex(bytes([0, 29, 0, 32])) + 4
            return hello[11:43].hex(), hello[key_at:][:32].hex()

        def draw():
            assert (numpy.ones((300, 300)) @ numpy.ones((300, 300)))[0, 0] == 300
            return [
                numpy.random.rand(), numpy.random.default_rng().random(), random.random(), uuid.uuid4().hex,
                secrets.token_hex(), ssl.RAND_bytes(16).hex(), tempfile.mktemp(), *tls_secrets(),
                numpy.random.randn(), random.gauss(),
            ]

        TLS = ssl.create_default_context()
        draw()
    """
    function = Function(tenant, setup, files=package("numpy==2.4.6"), MemorySize=4096, **ACCEPTS_OWN_DRAWS)

    answers = function.first_answers(12, "draw()")

    assert {answer["kind"] for answer in answers} == {"snap-start"}
    values = [value for answer in answers for value in answer["value"]]
    assert len(set(values)) == len(values)


@pytest.mark.parametrize(
    "deploy, setup, reason",
    [
        (
            Function,
            "import threading, time; threading.Thread(target=time.sleep, args=[600], name='poller').start()",
            "it started a thread that is still running (poller)",
        ),
        (Function, "import mmap; shared = mmap.mmap(-1, 4096)", "it has mapped shared memory"),
        (
            NodeFunction,
            "new (require('worker_threads').Worker)('setInterval(() => {}, 1000)', { eval: true })",
            "it started a thread that is still running",
        ),
        (NodeFunction, "require('child_process').spawn('sleep', ['600'])", "it started a process"),
    ],
)
def test_a_function_that_cannot_be_cloned_starts_as_usual_and_says_why(tenant, deploy, setup, reason):
    function = deploy(tenant, setup)
    assert {answer["kind"] for answer in function.first_answers(3, "0")} == {"on-demand"}
    status = function.configuration()
    assert (status["State"], status["SnapStart"]["OptimizationStatus"]) == ("Active", "Off")
    assert reason in status["StateReason"]
    eventually(lambda: f"can't be cloned safely: {reason}" in function.log())


@pytest.mark.parametrize(
    "requirement, setup, culprit",
    [
        ("uuid-utils==0.10.0", "import uuid_utils; uuid_utils.uuid4()", "_uuid_utils"),
        ("ulid-transform==2.2.9", "import ulid_transform; ulid_transform.ulid_now()", "_ulid_impl"),
        ("numpy==2.4.6", "import numpy; ID = numpy.random.randint(2**62)", "numpy.random"),
        ("numpy==2.4.6", "import numpy.random", None),
        ("rich==15.0.0", "import rich.style", None),
        ("loguru==0.8.0", "import loguru", None),
    ],
)
def test_a_packages_draw_prevents_cloning_unless_it_is_known_to_be_harmless(
    tenant, requirement, setup, culprit
):
    reason = Function(tenant, setup, package(requirement), MemorySize=512).configuration().get("StateReason")
    assert f"drew random values during init ({culprit})" in str(reason) if culprit else reason is None


def test_a_generator_of_the_functions_own_that_is_seeded_from_the_clock_differs_in_clones(tenant):
    # Ordinary starts that begin together can read the same millisecond.
    function = NodeFunction(tenant, "let seed = Number(process.hrtime.bigint() % 2147483647n)")
    values = [it["value"] for it in function.first_answers(3, "seed = (seed * 48271) % 2147483647")]
    assert len(set(values)) == len(values)
    assert "read the clock during init (index.js:1)" in function.configuration()["StateReason"]


@pytest.mark.parametrize(
    "runtime, reading",
    [
        *((runtime, "datetime.datetime.now(tz=datetime.UTC).microsecond") for runtime in PYTHONS),
        *zip(PYTHONS, ["time.time()", "time.perf_counter_ns()", "time.clock_gettime(1)"], strict=True),
        *((runtime, "+new Date()") for runtime in NODES),
        *((runtime, "__import__('resource').getrusage(0).ru_utime + 1") for runtime in PYTHONS),
        *((runtime, "__import__('os').stat('/tmp')[8]") for runtime in PYTHONS),
        (PYTHONS[0], "__import__('os').stat('/tmp')[-3:][0]"),
        (PYTHONS[1], "[*__import__('os').stat('/tmp')][8]"),
        *((runtime, "performance.toJSON().timeOrigin") for runtime in NODES),
        *((runtime, "performance.nodeTiming.duration") for runtime in NODES),
        *((runtime, "new File([], 'a').lastModified") for runtime in NODES),
        (NODES[1], "Date().length"),
        (NODES[0], "Intl.DateTimeFormat().format().length"),
        (NODES[1], "performance.mark('a').startTime"),
        (NODES[2], "new Event('a').timeStamp"),
        (NODES[0], "Date.now()"),
        *zip(NODES, ["performance.now()", "process.hrtime()[1]", "process.hrtime.bigint()"], strict=True),
        *((runtime, "len(time.strftime('%s'))") for runtime in PYTHONS),
        *zip(
            PYTHONS, ["time.localtime().tm_year", "len(time.ctime(None))", "time.process_time()"], strict=True
        ),
        *((runtime, "__import__('os').stat('/tmp').st_mtime") for runtime in PYTHONS),
        *((runtime, "+require('fs').statSync('/tmp').mtime") for runtime in NODES),
        *zip(
            NODES,
            ["performance.timeOrigin", "process.cpuUsage().user + 1", "require('os').uptime()"],
            strict=True,
        ),
    ],
)
def test_a_reading_of_the_clock_at_import_prevents_cloning_until_it_is_accepted(tenant, runtime, reading):
    kind, prelude = (Function, "import datetime, time; ") if runtime in PYTHONS else (NodeFunction, "const ")
    name = "clock:index" if runtime in PYTHONS else "clock:index.js"
    function = kind(tenant, f"{prelude}seed = {reading}", runtime=runtime)
    assert f"add {name} to the variable" in function.configuration()["StateReason"]

    accepts = {"Variables": {"LANTERNFISH_ACCEPTED_DRAWS": name}}
    tenant.client.update_function_configuration(**SAMPLE, Environment=accepts)
    function.version = tenant.client.publish_version(**SAMPLE)["Version"]

    eventually(lambda: function.configuration()["State"] != "Pending")
    assert function.configuration().get("StateReason") is None
    assert function.invoke(f"{reading} > 0").result | {"sandbox": 0} == {
        "kind": "snap-start",
        "sandbox": 0,
        "value": True,
    }


@pytest.mark.parametrize(
    "runtime, setup",
    [
        *(
            (runtime, "import os, time; time.strftime('%Y', time.gmtime(0)); os.path.getmtime(__file__)")
            for runtime in PYTHONS
        ),
        (PYTHONS[0], "import os; os.path.isdir('/tmp'), os.stat('/tmp').st_size"),
        (PYTHONS[2], "import os; os.stat('/tmp')[6], os.stat('/tmp')[:7], os.stat(__file__)[8]"),
        *(
            (runtime, "const { statSync } = require('fs'); statSync(__filename).mtime, statSync('/tmp').size")
            for runtime in NODES
        ),
    ],
)
def test_a_given_time_or_that_of_a_packaged_file_is_no_reading_of_the_clock(tenant, runtime, setup):
    kind = Function if runtime in PYTHONS else NodeFunction
    assert kind(tenant, setup, runtime=runtime).configuration().get("StateReason") is None


@pytest.mark.parametrize("runtime", PYTHONS)
def test_watching_cpu_time_does_not_change_which_resource_module_is_imported(tenant, runtime):
    function = Function(tenant, "import resource", {"resource.py": "SEATS = 9"}, runtime=runtime)
    clone, ordinary = (
        function.invoke("hasattr(resource, 'SEATS')", qualifier=it).result for it in ("1", "$LATEST")
    )

    assert (clone["kind"], clone["value"]) == ("snap-start", ordinary["value"])


@pytest.mark.parametrize("runtime", NODES)
def test_watching_contexts_keeps_none_alive_and_leaves_a_proxy_alone(tenant, runtime):
    setup = """const vm = require("vm"), assigned = [];
        vm.runInNewContext("a + 1", new Proxy({ a: 1 }, { get: (box, name) => box[name] }));
        vm.runInNewContext("price = 1", new Proxy({}, { set: (_, name) => assigned.push(name) }));
        for (let count = 0; count < 200; count++) vm.runInNewContext("0")"""
    function = NodeFunction(tenant, setup, runtime=runtime, MemorySize=1024)

    answer = function.invoke("[assigned, require('v8').getHeapStatistics().number_of_native_contexts]").result
    assigned, contexts = answer["value"]
    assert answer["kind"] == "snap-start" and "Date" not in assigned and contexts < 100


def test_a_clock_function_is_the_same_key_in_a_clone(tenant):
    answer = Function(tenant, "import time; units = {time.time: 's'}").invoke("units.get(time.time)").result
    assert (answer["kind"], answer["value"]) == ("snap-start", "s")


@pytest.mark.parametrize("runtime", NODES)
def test_a_vm_contexts_clock_is_watched_and_its_object_is_left_alone(tenant, runtime):
    setup = """const box = {}; require("vm").runInNewContext("seed = new Date()", box, "dice.js");
        require("assert").deepEqual(Reflect.ownKeys(box), ["seed"])"""
    reason = NodeFunction(tenant, setup, runtime=runtime).configuration()["StateReason"]
    assert "it read the clock during init (dice.js:1)" in reason


@pytest.mark.parametrize(
    "kind, setup, expression",
    [
        (Function, "seeds = []", "seeds.append(time.time_ns())"),
        (Function, "seeds = []", "seeds or seeds.append(time.time_ns())"),
        (Function, "seeds = []; now = lambda: time.time()", "[now(),\nseeds or seeds.append(now())]"),
        (Function, "seeds = {}", "seeds.setdefault('dice', time.monotonic_ns() % 2147483647)"),
        (NodeFunction, "let seeds; const read = () => Date.now()", "seeds = read()"),
        (
            NodeFunction,
            "let seeds; const read = () => Date.now(), keep = () => read()",
            "read(), seeds ??= keep()",
        ),
        (NodeFunction, "let seeds; const read = () => Date.now()", "seeds ??= read()"),
    ],
)
def test_priming_that_reads_the_clock_is_left_out(tenant, kind, setup, expression):
    event = json.dumps({"nap": 0, "expression": expression})
    function = kind(tenant, setup, {"priming-event.json": event})

    assert (
        "priming would have prevented cloning: it read the clock" in function.configuration()["StateReason"]
    )
    answer = function.invoke("seeds").result
    assert answer["kind"] == "snap-start" and not answer["value"]


@pytest.mark.parametrize(
    "kind, setup, expression, name",
    [
        (Function, "seeds = []", "seeds.append(time.time_ns())", "clock:index"),
        (Function, "seeds = []", "seeds.append(context.aws_request_id)", "request-id"),
        (NodeFunction, "const seeds = [], read = () => Date.now()", "seeds.push(read())", "clock:index.js"),
        (NodeFunction, "const seeds = []", "seeds.push(context.awsRequestId)", "request-id"),
        (Function, "seeds = []", "seeds.append(vars(context)['aws_request_id'])", "request-id"),
        (Function, "seeds = []", "seeds.append(context.log_stream_name)", "log-stream"),
        (NodeFunction, "const seeds = []", "seeds.push(context.logStreamName)", "log-stream"),
        (Function, "seeds = []", "seeds.append(context.get_remaining_time_in_millis())", "clock:index"),
        (
            NodeFunction,
            "const seeds = [], read = (context) => context.getRemainingTimeInMillis()",
            "seeds.push(read(context))",
            "clock:index.js",
        ),
    ],
)
def test_priming_may_read_the_clock_or_its_requests_id_once_that_is_accepted(
    tenant, kind, setup, expression, name
):
    function = kind(tenant, setup, {"priming-event.json": json.dumps({"nap": 0, "expression": expression})})
    assert f"add {name} to the variable" in function.configuration()["StateReason"]
    assert function.invoke("seeds").result["value"] == []

    accepts = {"Variables": {"LANTERNFISH_ACCEPTED_DRAWS": name}}
    tenant.client.update_function_configuration(**SAMPLE, Environment=accepts)
    function.version = tenant.client.publish_version(**SAMPLE)["Version"]

    eventually(lambda: function.configuration()["State"] != "Pending")
    assert function.configuration().get("StateReason") is None
    function.invoke(expression).result
    answer = function.invoke("seeds").result
    assert answer["kind"] == "snap-start" and answer["value"]


def test_a_date_in_a_node_clone_is_an_ordinary_one(tenant):
    function = NodeFunction(tenant, "const Early = Date, epoch = new Date(0); class Day extends Date {}")
    checks = """[Early === Date, epoch.constructor === Date, require("fs").statSync("/").mtime instanceof Date,
        new Day() instanceof Day, require("util").isDeepStrictEqual(structuredClone(epoch), new Date(0)),
        require("util").inspect(epoch) === epoch.toISOString(), Date.name === "Date", typeof Date() === "string",
        String(epoch.constructor).startsWith("function Date("), String(Day).startsWith("class Day")]"""

    answer = function.invoke(checks).result

    assert (answer["kind"], answer["value"]) == ("snap-start", [True] * 10)


def library(tmp_path, statement):
    """A library that takes a seed as it is loaded. It leaves OpenSSL's function to the runtime's copy."""
    source = f"""#include <time.h>
        long seed; int RAND_bytes(void *, int);
        __attribute__((constructor)) static void begin(void) {{ {statement}; }}"""
    (tmp_path / "dice.c").write_text(source)
    run("cc", "-O2", "-shared", "-fPIC", "-o", "dice.so", "dice.c", cwd=tmp_path)
    return {"dice.so": (tmp_path / "dice.so").read_bytes()}


LOADS_LIBRARY = {
    Function: """import ctypes
ctypes.CDLL("libcrypto.so.3", ctypes.RTLD_GLOBAL)
seed = ctypes.c_long.in_dll(ctypes.CDLL("/var/task/dice.so"), "seed").value""",
    # Node unloads a library that is no addon, unless it is told RTLD_NODELETE.
    NodeFunction: "try { process.dlopen({ exports: {} }, '/var/task/dice.so', 0x1001) } catch {}",
}


@pytest.mark.parametrize(
    "kind, statement, name",
    [
        (Function, "RAND_bytes(&seed, 8)", "unseen:dice"),
        (NodeFunction, "RAND_bytes(&seed, 8)", "unseen:dice"),
        (Function, 'asm volatile("rdrand %0" : "=r"(seed))', "unseen:dice"),
        (Function, "seed = __builtin_ia32_rdtsc()", "unseen:dice"),
        (
            Function,
            'long n = 318; asm volatile("syscall" : "+a"(n) : "D"(&seed), "S"(8), "d"(0) : "rcx", "r11", "memory")',
            "unseen:dice",
        ),
        (Function, "seed = time(0)", "clock:dice"),
        (Function, "seed = clock()", "clock:dice"),
        (Function, "struct timespec now; timespec_get(&now, TIME_UTC); seed = now.tv_nsec", "clock:dice"),
        (NodeFunction, "struct timespec now; clock_gettime(1, &now); seed = now.tv_nsec", "clock:dice"),
        (Function, "seed = 7", None),
    ],
)
def test_native_code_that_can_take_a_seed_unseen_prevents_cloning(tenant, tmp_path, kind, statement, name):
    reason = (
        kind(tenant, LOADS_LIBRARY[kind], library(tmp_path, statement)).configuration().get("StateReason")
    )
    assert f"add {name} to the variable" in str(reason) if name else reason is None


@pytest.mark.parametrize(
    "kind, setup, name",
    [
        (Function, "import subprocess; KEY = subprocess.check_output(['openssl', 'rand', '8'])", "processes"),
        (
            Function,
            "import os, signal; signal.signal(signal.SIGCHLD, signal.SIG_IGN); os.system('true')",
            "processes",
        ),
        (NodeFunction, "const KEY = require('child_process').execSync('openssl rand 8')", "processes"),
        (
            NodeFunction,
            "const worker = new (require('worker_threads').Worker)('Math.random()', { eval: true });"
            "const ended = require('events').once(worker, 'exit');"
            "globalThis.lanternfish.registerBeforeSnapshot(() => ended)",
            "workers",
        ),
    ],
)
def test_a_child_or_a_worker_that_has_ended_prevents_cloning(tenant, kind, setup, name):
    assert f"add unseen:{name} to the variable" in kind(tenant, setup).configuration()["StateReason"]


def test_pythons_bare_generator_differs_in_clones(tenant):
    answers = Function(tenant, "import _random; dice = _random.Random()").first_answers(3, "dice.random()")

    assert {answer["kind"] for answer in answers} == {"snap-start"}
    assert len({answer["value"] for answer in answers}) == len(answers)


def test_a_draw_from_openssl_through_ctypes_prevents_cloning(tenant):
    setup = "import ctypes; ctypes.CDLL('libcrypto.so.3').RAND_bytes(ctypes.create_string_buffer(8), 8)"
    assert (
        "drew random values during init (index.py:1)"
        in Function(tenant, setup).configuration()["StateReason"]
    )


@pytest.mark.parametrize(
    "kind, setup, reason",
    [
        (Function, "import ctypes; seed = ctypes.CDLL('/lib64/libc.so.6').time(None)", "(index.py:1)"),
        (Function, "import cffi", "add unseen:cffi to the variable"),
        (NodeFunction, "require('node:wasi')", "add unseen:wasi to the variable"),
    ],
)
def test_a_way_to_the_system_that_is_not_watched_prevents_cloning(tenant, kind, setup, reason):
    files = package("cffi==2.0.0") if "cffi" in setup else {}
    assert reason in kind(tenant, setup, files).configuration()["StateReason"]


def test_a_module_that_cffi_has_generated_prevents_cloning(tenant):
    """This is what cffi writes for `long time(void *);`. It does not import `cffi`."""
    generated = r"""import _cffi_backend
ffi = _cffi_backend.FFI('_libc', _version=0x2601,
    _types=b'\x00\x00\x03\x0D\x00\x00\x04\x03\x00\x00\x00\x0F\x00\x00\x09\x01\x00\x00\x00\x01',
    _globals=(b'\x00\x00\x00\x23time', 0))"""
    setup = "from _libc import ffi; seed = ffi.dlopen('/lib64/libc.so.6').time(ffi.NULL)"
    function = Function(tenant, setup, package("cffi==2.0.0") | {"_libc.py": generated})

    assert "add unseen:cffi to the variable" in function.configuration()["StateReason"]


@pytest.mark.parametrize(
    "runtime, reading", [*zip(PYTHONS, ["environ[%r]", "environ.get(%r)", "getenv(%r)"], strict=True)]
)
def test_the_log_streams_name_at_import_prevents_cloning(tenant, runtime, reading):
    function = Function(
        tenant, "import os; seed = os." + reading % "AWS_LAMBDA_LOG_STREAM_NAME", runtime=runtime
    )

    assert "add log-stream to the variable" in function.configuration()["StateReason"]


def test_a_copy_of_the_environment_does_not(tenant):
    setup = (
        "import os; dict(os.environ), {**os.environ}, os.environ.copy(), [os.getenv(it) for it in os.environ]"
    )

    assert Function(tenant, setup).configuration().get("StateReason") is None


@pytest.mark.parametrize("kind, pid", [(Function, "os.getpid()"), (NodeFunction, "process.pid")])
def test_the_pid_at_import_is_that_of_every_ordinary_start(tenant, kind, pid):
    """So a seed that is taken from it repeats with or without `SnapStart`."""
    function = kind(tenant, f"import os; seed = {pid}" if kind is Function else f"const seed = {pid}")
    # This keeps `$LATEST` from having templates.
    tenant.client.update_function_configuration(
        **SAMPLE, Environment={"Variables": {"LD_PRELOAD": "libm.so.6"}}
    )
    clone, ordinary = (function.invoke("seed", qualifier=it).result for it in ("1", "$LATEST"))

    assert (clone["kind"], ordinary["kind"], clone["value"]) == ("snap-start", "on-demand", ordinary["value"])


def test_a_seed_that_is_taken_from_the_time_of_a_new_file_differs_in_clones(tenant):
    function = Function(
        tenant, "import os; open('/tmp/a', 'w').close(); seed = os.stat('/tmp/a').st_mtime_ns"
    )
    answers = function.first_answers(3, "seed")
    assert {answer["kind"] for answer in answers} == {"on-demand"}


def test_a_seed_that_priming_kept_from_one_calls_timestamp_differs_in_clones(tenant):
    event = json.dumps({"nap": 0, "expression": "const now = read(); seed ??= now"})
    function = NodeFunction(tenant, "let seed; const read = () => Date.now()", {"priming-event.json": event})

    assert function.invoke("seed").result["value"] is None


def fetches_a_token(tenant):
    """Its import asks a service for a new token. Only a later invoke decides whether that is a credential or a seed."""
    tenant.deploy(
        "tokens", code=zip_of({"index.py": "import secrets; handler = lambda *_: secrets.randbits(48)"})
    )
    setup = (
        "import boto3; token = int(boto3.client('lambda').invoke(FunctionName='tokens')['Payload'].read())"
    )
    return Function(tenant, setup, MemorySize=512, Timeout=60)


def test_clones_share_a_credential_that_the_import_fetched(tenant):
    answers = fetches_a_token(tenant).first_answers(3, "f'Bearer {token}'")

    assert {answer["kind"] for answer in answers} == {"snap-start"}
    assert len({answer["value"] for answer in answers}) == 1


@known_bug("fetched_seed_repeats_in_clones")
def test_a_seed_that_the_import_fetched_differs_in_clones(tenant):
    """The template is that of the test above, so no rule for templates can pass both."""
    answers = fetches_a_token(tenant).first_answers(3, "token * 48271 % 2147483647")

    skip_unless({answer["kind"] for answer in answers} == {"snap-start"}, "one was no clone")
    symptom(len({answer["value"] for answer in answers}) < len(answers), answers)


@known_bug("fetched_seed_repeats_in_clones")
@pytest.mark.parametrize(
    "kind, value",
    [
        (Function, "id(object())"),
        (Function, "logging.makeLogRecord({}).created"),
        (Function, "str(os.environ.copy())"),
        (Function, "hash('a')"),
        (NodeFunction, "process.env.AWS_LAMBDA_LOG_STREAM_NAME"),
        (NodeFunction, "require('vm').runInNewContext('Date.now()', new Proxy({}, {}))"),
    ],
)
def test_a_seed_from_what_ordinary_imports_also_read_differs_in_clones(tenant, kind, value):
    prelude = "import logging, os; " if kind is Function else "const "
    answers = kind(tenant, f"{prelude}seed = {value}").first_answers(3, "seed")

    skip_unless({answer["kind"] for answer in answers} == {"snap-start"}, "one was no clone")
    symptom(len({answer["value"] for answer in answers}) < len(answers), answers)


@known_bug("priming_work_runs_in_clones")
def test_work_that_priming_left_in_a_plain_list_is_not_in_a_clone(tenant):
    event = json.dumps({"nap": 0, "expression": "orders.append('made up')"})

    orders = Function(tenant, "orders = []", {"priming-event.json": event}).invoke("orders").result["value"]

    symptom("made up" in orders, orders)
    assert orders == []


@known_bug("small_differences_of_clones")
def test_default_clones_differ_in_their_hashes_or_addresses_as_fresh_processes_do(tenant):
    function = Function(tenant, snap_start=False)
    eventually(
        lambda: tenant.http("GET", "/lanternfish/v1/functions/sample/template").json()["state"] == "ready"
    )

    answers = function.first_answers(3, "[os.getpid(), hash('a'), id(os)]")

    skip_unless(all(answer["value"][0] != 2 for answer in answers), "one was no clone")
    symptom(len({str(answer["value"]) for answer in answers}) < len(answers), answers)


def test_a_version_whose_clones_die_as_they_start_falls_back_and_fails_no_invoke(tenant):
    function = Function(tenant, "import os; os.register_at_fork(after_in_child=lambda: os._exit(1))")

    assert {answer["kind"] for answer in function.first_answers(3, "0")} == {"on-demand"}
    eventually(lambda: "it died as it started" in function.configuration().get("StateReason", ""))
    assert function.configuration()["SnapStart"]["OptimizationStatus"] == "Off"


def test_a_hook_can_close_what_would_prevent_cloning(tenant):
    setup = """
        import mmap, snapshot_restore_py as hooks
        shared = mmap.mmap(-1, 4096)
        hooks.register_before_snapshot(shared.close)
    """
    assert Function(tenant, setup).invoke().result["kind"] == "snap-start"


def test_each_clone_has_the_functions_limits_to_itself(tenant):
    setup = """
        open("/tmp/model", "w").write("from the import")
        KEPT = []
    """
    function = Function(tenant, setup, MemorySize=128)
    use_most = "[KEPT.append(b'x' * (90 << 20)) if not KEPT else None, open('/tmp/model').read()]"

    assert {answer["value"][1] for answer in function.first_answers(6, use_most)} == {"from the import"}
    assert function.invoke("len(b'x' * (200 << 20))").error["errorType"] == "Runtime.OutOfMemory"
    assert function.invoke().result["kind"] == "snap-start"


def test_node_clones_share_one_import_and_do_not_repeat_one_anothers_random_values(tenant):
    # That module draws from every generator at import, and starts a TLS handshake.
    files = {"checks.js": (ROOT / "tests/functions/node_clone/index.js").read_bytes()}
    function = NodeFunction(tenant, "const checks = require('./checks.js')", files)

    answers = function.first_answers(12, "checks.handler({ check: 'randomness' }, context)")

    assert {answer["kind"] for answer in answers} == {"snap-start"}
    assert len({answer["value"]["importId"] for answer in answers}) == 1
    values = [value for answer in answers for value in answer["value"]["unique"].values()]
    assert len(set(values)) == len(values)


def test_without_snap_start_each_node_clone_imports_the_handler(tenant):
    function = NodeFunction(tenant, "const made = Math.random()", snap_start=False)
    counts, answers = iter(range(4, 100, 4)), []

    def start_more():
        answers[:] = function.first_answers(next(counts), "[made, process.pid]")
        return sum(answer["value"][1] != 2 for answer in answers) >= 4

    eventually(start_more)
    assert {answer["kind"] for answer in answers} == {"on-demand"}
    assert len({answer["value"][0] for answer in answers}) == len(answers)


def test_nodes_hooks_are_awaited_in_order_and_can_close_what_would_prevent_cloning(tenant):
    setup = """
        const ran = [], server = require("net").createServer().listen(8000);
        const later = (name) => () => new Promise(setImmediate).then(() => ran.push(name));
        lanternfish.registerBeforeSnapshot(() => ran.push("before, registered first"));
        lanternfish.registerBeforeSnapshot(later("before, registered last"));
        lanternfish.registerBeforeSnapshot(() => new Promise((closed) => server.close(closed)));
        lanternfish.registerAfterRestore(later("after, registered first"));
        lanternfish.registerAfterRestore(() => ran.push("after, registered last"));
    """
    function = NodeFunction(tenant, setup)

    for answer in function.first_answers(3, "ran"):
        before = ["before, registered last", "before, registered first"]
        assert answer["value"] == [*before, "after, registered first", "after, registered last"]
    assert function.invoke("ran", qualifier="$LATEST").result["value"] == []


def test_a_node_hook_that_fails_after_restore_fails_the_invoke(tenant):
    function = NodeFunction(tenant, "lanternfish.registerAfterRestore(() => Promise.reject('no database'))")
    error = function.invoke().error
    assert error["errorType"] == "Runtime.AfterRestoreError" and "no database" in error["errorMessage"]


def test_a_node_hook_that_fails_before_the_snapshot_fails_the_version(tenant):
    function = NodeFunction(tenant, "lanternfish.registerBeforeSnapshot(() => Promise.reject('no prices'))")
    status = function.configuration()
    assert status["State"] == "Failed" and "Runtime.BeforeSnapshotError" in status["StateReason"]
