"""What the built-in runtimes give a function, and how a machine gets them."""

import base64
import shutil

import pytest
from harness import BINARY, INVOKE, SAMPLE, eventually, refused, require, run, zip_of
from harness.code import JAVAS, NODES, PYTHONS
from harness.events import json_lines

PYTHON_PROBE = """
import os, sys, boto3
client = boto3.client("dynamodb")
async def handler(event, context):
    is_compiled = os.path.exists(__cached__)
    return ["python%d.%d" % sys.version_info[:2], os.environ["AWS_LAMBDA_INITIALIZATION_TYPE"], is_compiled]
"""
NODE_PROBE = """
import os from "node:os";
import { S3Client } from "@aws-sdk/client-s3";
import { name } from "./required.cjs";
const client = new S3Client();
export const handler = async () =>
  [`nodejs${parseInt(process.versions.node)}.x`, process.env.AWS_LAMBDA_INITIALIZATION_TYPE, name, os.totalmem() >> 20, os.availableParallelism()];
"""
SHELL = zip_of(
    {
        "index.py": "import subprocess\nhandler = lambda script, _: subprocess.check_output(script, shell=True, text=True)"
    }
)


@pytest.mark.parametrize("runtime", [*PYTHONS, "python3.12"])
def test_python_has_the_sdk_bytecode_and_snap_start(runtime, tenant):
    filler = "".join(f"number{number} = {number**5}\n" for number in range(2000))
    tenant.deploy_with_snap_start(
        runtime=runtime, code=zip_of({"index.py": PYTHON_PROBE + filler}), MemorySize=256
    )
    eventually(lambda: tenant.invoke(Qualifier="1").result[:2] == [runtime, "snap-start"])
    assert tenant.invoke().result == [runtime, "on-demand", True]


@pytest.mark.parametrize("runtime", NODES)
def test_node_has_the_sdk_and_snap_start(runtime, tenant):
    required = "exports.name = require('@aws-sdk/lib-dynamodb').GetCommand.name + require('top')"
    code = zip_of({"index.mjs": NODE_PROBE, "required.cjs": required, "top.js": "module.exports = '!'"})
    tenant.deploy_with_snap_start(runtime=runtime, code=code, MemorySize=256)
    eventually(lambda: tenant.invoke(Qualifier="1").result == [runtime, "snap-start", "GetCommand!", 256, 1])


def test_a_functions_own_sdk_comes_first(tenant):
    tenant.deploy(
        code=zip_of({"index.py": "from boto3 import handler", "boto3.py": "handler = lambda *_: 'own'"})
    )
    assert tenant.invoke().result == "own"


@pytest.mark.parametrize("runtime", ["python3.13", "python3.14"])
def test_a_sandbox_has_what_shell_scripts_expect(runtime, tenant):
    tenant.deploy(runtime=runtime, code=SHELL, MemorySize=3000)
    expected = {
        "set -o pipefail; cd /tmp; touch a; cp a b; tar czf c b; tar tf c | xargs find | awk 1 | sort | tee d": "b",
        "whoami; stat -c %U /var/task | grep -c -e nobody -e function": "function\n1",
        ". /etc/os-release; echo $ID $PWD $LANG; locale charmap": "lanternfish /var/task en_US.UTF-8\nUTF-8",
        "getent services https | awk '{ print $2 }'; TZ=Asia/Tokyo date -d @0 +%H": "443/tcp\n09",
        "nproc; grep -c processor /proc/cpuinfo; grep MemTotal /proc/meminfo": "2\n2\nMemTotal: 3072000 kB",
        "python -c 'import boto3, os; print(os.cpu_count())'": "2",
        "echo shell >/dev/stderr; python -c \"open('/dev/stderr', 'a').write('python')\"": "",
    }

    assert {script: tenant.invoke(event=script).result.strip() for script in expected} == expected
    eventually(
        lambda: [line["message"] for line in json_lines(tenant, "logs", "sample")] == ["shell", "python"]
    )


def test_a_missing_runtime_is_refused_with_advice(tenant):
    with refused(400, "InvalidParameterValueException", "python3.13, python3.14. An operator can add"):
        tenant.deploy(runtime="python3.10", code=SHELL)


def test_a_function_is_pending_until_its_runtime_has_been_prepared(own_cluster, tmp_path):
    """The cluster has programs but no runtimes, as after `make up`, and a Debian mirror that fails."""
    for program in "lanternfish", "etcd", "nats-server":
        shutil.copy(BINARY.with_name(program), tmp_path)
    cache = tmp_path / "cache"
    env = {"LANTERNFISH_RUNTIMES": str(cache), "DEBIAN_MIRROR": f"file:{tmp_path}/no-mirror"}
    tenant = own_cluster("--workers", 1, binary=tmp_path / "lanternfish", env=env).new_tenant()

    def described():
        return tenant.client.get_function_configuration(**SAMPLE)

    assert tenant.deploy(code=SHELL, Publish=True)["State"] == "Pending"
    eventually(lambda: "failed" in described()["StateReason"])
    for kind in "RequestResponse", "Event":
        with refused(409, "ResourceConflictException", "Pending"):
            tenant.client.invoke(**SAMPLE, InvocationType=kind)

    # This program has the archive beside it, and so needs no network.
    run(BINARY, "runtime", "prepare", "python3.11", env=env)
    eventually(lambda: described()["State"] == "Active")
    assert tenant.invoke(event="echo ready", Qualifier="1").result == "ready\n"
    tenant.cluster.down()
    shutil.rmtree(cache)


JAVA_LOGGER = """
public class Logs {
    public String log(String text) throws Exception {
        String api = "com.amazonaws.services.lambda.runtime.";
        Object logger = Class.forName(api + "LambdaRuntime").getMethod("getLogger").invoke(null);
        for (String record : text.split(",")) {
            Class.forName(api + "LambdaLogger").getMethod("log", String.class).invoke(logger, record);
        }
        System.out.println("printed");
        return System.getProperty("com.amazonaws.xray.traceHeader");
    }

    public String logBesidePrinting(String text) throws Exception {
        Thread printer = new Thread(() -> { for (int count = 0; count < 3000; count++) System.out.println("printed"); });
        printer.start();
        log(text);
        printer.join();
        return "done";
    }
}
"""


@pytest.mark.parametrize("runtime", ["java21", "java25"])
def test_java_has_a_trace_id_and_each_record_of_its_logger_is_one_event(tenant, runtime, tmp_path):
    require("javac")
    (tmp_path / "Logs.java").write_text(JAVA_LOGGER)
    run("javac", "Logs.java", cwd=tmp_path)
    code = zip_of({"Logs.class": (tmp_path / "Logs.class").read_bytes()})
    tenant.deploy(runtime=runtime, code=code, Handler="Logs::log", MemorySize=512)

    assert tenant.invoke(event="held,two\nlines\n,sold").result.startswith("Root=1-")

    expected = ["held", "two\nlines", "sold", "printed"]
    eventually(lambda: [line["message"] for line in json_lines(tenant, "logs", "sample")][-4:] == expected)

    tenant.deploy("threads", runtime, code, Handler="Logs::logBesidePrinting", MemorySize=4096)
    records = ["Ü" * 25_000, *(f"seat\n{number}" for number in range(2000))]
    assert tenant.invoke("threads", ",".join(records)).result

    def messages():
        return [line["message"] for line in json_lines(tenant, "logs", "threads")]

    eventually(lambda: set(records) <= set(messages()) and messages().count("printed") == 3001)


@pytest.mark.parametrize("runtime", NODES)
def test_node_has_what_lambdas_flags_give_it(tenant, runtime):
    handler = """const garbage = new WeakRef({});
exports.handler = async () => (gc(), gc(), [garbage.deref(), require("http").maxHeaderSize])"""
    tenant.deploy(runtime=runtime, code=zip_of({"index.js": handler}))

    assert tenant.invoke().result == [None, 81920]


JAVA_ORIGIN = """
import java.nio.file.*;
import java.util.*;
public class Origin {
    static final String ID = UUID.randomUUID().toString();
    public List<String> describe(String what) throws Exception {
        if (what.equals("exit")) Runtime.getRuntime().halt(1);
        var loads = Files.readAllLines(Path.of("/tmp/loads")).stream().filter(line -> line.contains(what + " source: "));
        var source = loads.findFirst().get().split("source: ")[1];
        var loader = getClass().getClassLoader().getClass().getSimpleName();
        return List.of(source, ID, loader, getClass().getProtectionDomain().getCodeSource().getLocation().getPath(), "%s");
    }
}
"""


@pytest.mark.parametrize("runtime", JAVAS)
def test_a_java_versions_later_sandboxes_map_its_classes_and_behave_alike(tenant, runtime, tmp_path):
    def code_saying(word):
        (tmp_path / "Origin.java").write_text(JAVA_ORIGIN % word)
        run("javac", "--release", "17", "Origin.java", cwd=tmp_path)
        return zip_of({"Origin.class": (tmp_path / "Origin.class").read_bytes()})

    def in_new_sandbox():
        # Java 17 lists only its own classes and the client's.
        answers.append(tenant.invoke(event="AWSLambda" if runtime == "java17" else "Origin").result)
        assert tenant.invoke(event="exit").error
        return answers[-1]

    require("javac")
    answers, options = [], {"Variables": {"JAVA_TOOL_OPTIONS": "-Xlog:class+load:file=/tmp/loads"}}
    settings = {"Handler": "Origin::describe", "MemorySize": 256, "Timeout": 30, "Environment": options}
    tenant.deploy(runtime=runtime, code=code_saying("old"), **settings)

    eventually(lambda: in_new_sandbox()[0] == "shared objects file", within=120)

    assert len({answer[1] for answer in answers}) == len(answers)
    assert {tuple(answer[2:]) for answer in answers} == {("CustomerClassLoader", "/var/task/", "old")}
    assert not [line for line in json_lines(tenant, "logs", "sample") if "warning" in line["message"]]
    tenant.client.update_function_code(FunctionName="sample", ZipFile=code_saying("new"))
    eventually(lambda: in_new_sandbox()[-1] == "new")


JAVA_SETTINGS = """
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
public class Settings {
    public String read(String name) {
        var machine = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        return System.getenv().containsKey(name) ? System.getenv(name) : machine.getVMOption(name).getValue();
    }
}
"""


def test_java_gets_the_functions_variables_and_options_as_they_were_set(tenant, tmp_path):
    require("javac")
    (tmp_path / "Settings.java").write_text(JAVA_SETTINGS)
    run("javac", "Settings.java", cwd=tmp_path)
    variables = {"options": "a,b", "option": "a", "memory_mb": "64", "heap_mb": "32"}
    options = '-XX:OnOutOfMemoryError="kill -9 %p" -Xmx100m -XX:TieredStopAtLevel=4'
    tenant.deploy(
        runtime="java21",
        code=zip_of({"Settings.class": (tmp_path / "Settings.class").read_bytes()}),
        Handler="Settings::read",
        MemorySize=512,
        Environment={"Variables": variables | {"JAVA_TOOL_OPTIONS": options}},
    )

    expected = {"OnOutOfMemoryError": "kill -9 %p", "MaxHeapSize": str(100 << 20), "TieredStopAtLevel": "4"}
    expected |= variables | {"UseSerialGC": "true"}
    assert {name: tenant.invoke(event=name).result for name in expected} == expected


@pytest.mark.parametrize(
    "runtime, handler, expected",
    [
        (NODES[1], "(event, context, done) => { done(null, 'first'); context.succeed('second') }", "first"),
        (NODES[1], "async () => require('vm').runInNewContext('null.seat')", "TypeError"),
        (PYTHONS[1], "lambda event, context: repr(context.tenant_id)", "None"),
    ],
)
def test_a_handler_answers_as_it_does_on_lambdas_own_client(tenant, runtime, handler, expected):
    file, name = ("index.js", "exports.handler") if runtime in NODES else ("index.py", "handler")
    tenant.deploy(runtime=runtime, code=zip_of({file: f"{name} = {handler}"}))

    answer = tenant.invoke()

    assert (answer.payload["errorType"] if "FunctionError" in answer.response else answer.payload) == expected


@pytest.mark.parametrize(
    "runtime, statement",
    [
        *((runtime, "print('charging...', end='')") for runtime in PYTHONS),
        *zip(
            PYTHONS,
            [
                "sys.stdout.write('charging...')",
                "sys.stderr.write('charging...')",
                "sys.stdout.buffer.write(b'charging...')",
            ],
            strict=True,
        ),
        (PYTHONS[1], r"ctypes.CDLL(None).printf(b'charging...\n')"),
        *(
            (PYTHONS[1], f"import signal; {setting}; print('charging...', end='')")
            for setting in (
                "signal.signal(signal.SIGPIPE, signal.SIG_DFL)",
                "signal.signal(signal.SIGALRM, signal.signal(signal.SIGALRM, print))",
            )
        ),
        *(
            (PYTHONS[1], statement)
            for statement in (
                "__import__('threading').Thread(target=sys.stdout.write, args=['charging...']).start(); os.system('sleep 1')",
                "os.wait() if os.fork() else (print('charging...', end=''), os.kill(os.getpid(), 9))",
                "__import__('threading').Thread().start(); print('charging...', end='')",
                "os.fork() or os._exit(0); print('charging...', end='')",
                "__import__('signal').signal(14, print); print('charging...', end='')",
            )
        ),
    ],
)
def test_pythons_unfinished_line_is_logged_when_its_run_dies(tenant, runtime, statement):
    handler = f"import ctypes, os, sys\ndef handler(event, context): {statement}; os._exit(1)"
    tenant.deploy(runtime=runtime, code=zip_of({"index.py": handler}))

    answer = tenant.invoke(LogType="Tail")

    assert b"charging..." in base64.b64decode(answer.response["LogResult"])


@pytest.mark.parametrize("runtime", PYTHONS)
def test_pythons_unfinished_line_is_logged_under_asyncios_own_signal_handler(tenant, runtime):
    handler = """import asyncio, os
async def charge(): print("charging...", end=""); os._exit(1)
def handler(event, context): asyncio.run(asyncio.sleep(0)); asyncio.run(charge())"""
    tenant.deploy(runtime=runtime, code=zip_of({"index.py": handler}))

    assert b"charging..." in base64.b64decode(tenant.invoke(LogType="Tail").response["LogResult"])


def test_pythons_unfinished_line_is_logged_when_its_run_times_out(tenant):
    """If the worker's verdict takes over 45 ms, the front-end answers by itself, and has no tail."""
    handler = "import time\ndef handler(step, _): step and (print('step', step, end='...'), time.sleep(600))"
    tenant.deploy(code=zip_of({"index.py": handler}), Timeout=3)
    # A cold start counts towards the timeout.
    eventually(lambda: tenant.http("POST", INVOKE, b"0").data == b"null")

    answer = tenant.invoke(event=3, LogType="Tail")

    if answer.error["errorType"] != "Lanternfish.OutcomeUnknown":
        assert answer.error["errorType"] == "Sandbox.Timedout"
        assert b"step 3..." in base64.b64decode(answer.response["LogResult"])
    eventually(lambda: "step 3..." in tenant.cli("logs", "sample").stdout)


@pytest.mark.parametrize("runtime", ["python3.11", "python3.13", "python3.14"])
def test_a_signal_handler_may_print_beside_unfinished_lines(tenant, runtime):
    handler = """import signal
def tick(*_):
    print("tick")
    signal.setitimer(signal.ITIMER_REAL, 0.0002 if dots else 0)
def handler(event, context):
    global dots
    signal.signal(signal.SIGALRM, tick)
    for dots in range(4000, -1, -1):
        if dots == 4000: tick()
        print(end=".")
    signal.signal(signal.SIGALRM, lambda *_: None)
    return "done"
"""
    tenant.deploy(runtime=runtime, code=zip_of({"index.py": handler}))

    assert [tenant.invoke().result for _ in range(3)] == ["done"] * 3


def test_so_may_a_handler_of_sigint(tenant):
    """A timer's signal stands in for it. Native code, which prints nothing, passes each on."""
    handler = """import ctypes, signal
libc = ctypes.CDLL(None)
def tick(*_):
    print("tick")
    signal.setitimer(signal.ITIMER_REAL, 0.0002 if dots else 0)
def handler(event, context):
    global dots
    signal.signal(signal.SIGINT, tick)
    libc.signal(signal.SIGALRM, ctypes.pythonapi.PyErr_SetInterrupt)
    for dots in range(4000, -1, -1):
        if dots == 4000: tick()
        print(end=".")
    signal.signal(signal.SIGINT, lambda *_: None)
    return "done"
"""
    tenant.deploy(code=zip_of({"index.py": handler}))

    assert [tenant.invoke().result for _ in range(3)] == ["done"] * 3


def test_a_subinterpreter_may_try_to_set_a_signal_handler(tenant):
    handler = """from concurrent.futures import InterpreterPoolExecutor
TRIES = '''import signal
for _ in range(100_000):
    try: signal.signal(signal.SIGTERM, lambda *_: None)
    except ValueError: pass'''
def handler(event, context):
    with InterpreterPoolExecutor(4) as pool:
        return [tried.result() for tried in [pool.submit(exec, TRIES, {}) for _ in range(4)]]"""
    tenant.deploy(runtime="python3.14", code=zip_of({"index.py": handler}), MemorySize=1024, Timeout=60)

    assert tenant.invoke().result == [None] * 4


@pytest.mark.parametrize("variables", [{}, {"PYTHONUNBUFFERED": "1"}])
def test_output_that_python_has_redirected_arrives_as_it_was_printed(tenant, variables):
    handler = """import os
def handler(event, context):
    print("before", end=" ")
    log = os.dup(1)
    os.dup2(os.open("/tmp/captured", os.O_WRONLY | os.O_CREAT), 1)
    print("seat", "x" * 50_000, end="")
    os.dup2(log, 1)
    os.system("echo child")
    print("and after")
    return open("/tmp/captured").read()"""
    tenant.deploy(code=zip_of({"index.py": handler}), Environment={"Variables": variables})

    answer = tenant.invoke(LogType="Tail")

    assert answer.result == "seat " + "x" * 50_000
    assert b"\nchild\nbefore and after\n" in base64.b64decode(answer.response["LogResult"])


@pytest.mark.parametrize("stream", ["stdout", "stderr"])
def test_nodes_unfinished_line_is_logged_when_its_run_dies(tenant, stream):
    handler = f"""exports.handler = async () => {{
    process.on("SIGALRM", () => {{}}); new (require("worker_threads").Worker)("", {{ eval: true }});
    process.{stream}.write("charging..."); process.kill(process.pid, "SIGKILL") }}"""
    tenant.deploy(runtime=NODES[1], code=zip_of({"index.js": handler}))

    assert b"charging..." in base64.b64decode(tenant.invoke(LogType="Tail").response["LogResult"])


def test_a_closed_output_costs_no_error(tenant):
    tenant.deploy(
        code=zip_of({"index.py": "import os\ndef handler(*_): os.close(1); raise KeyError('mine')"})
    )

    assert tenant.invoke().error["errorType"] == "KeyError"


def test_a_rewrapped_output_whose_descriptor_is_closed_costs_no_result(tenant):
    handler = """import io, os, sys
sys.stdout = io.TextIOWrapper(sys.stdout.detach())
def handler(event, context): print("lost"); os.close(1); return "done"
"""
    tenant.deploy(code=zip_of({"index.py": handler}))

    assert tenant.invoke().result == "done"


def test_a_python_clones_unfinished_line_is_logged_too(tenant):
    handler = """import os
def handler(event, context): print(os.environ["AWS_LAMBDA_INITIALIZATION_TYPE"], end="..."); os._exit(1)"""
    tenant.deploy_with_snap_start(code=zip_of({"index.py": handler}))

    def tail():
        return base64.b64decode(tenant.invoke(Qualifier="1", LogType="Tail").response["LogResult"])

    eventually(lambda: b"snap-start..." in tail())


PRINTS_TOGETHER = """
import json, multiprocessing, sys, threading, types
def sell(till):
    for seat in range(500):
        if seat % 2: print(f"[{till},", f"{seat}]")
        else: json.dump([till, seat], sys.stdout); sys.stdout.write("\\n")
def handler(kind, context):
    start = threading.Thread if kind == "threads" else multiprocessing.get_context("fork").Process
    tills = [start(target=sell, args=[till]) for till in range(4)]
    sys.setswitchinterval(1e-6)
    for till in tills: till.start()
    for till in tills: till.join()
    return isinstance(print, types.BuiltinFunctionType)
"""


@pytest.mark.parametrize(
    "runtime, kind", [*((runtime, "processes") for runtime in PYTHONS), (PYTHONS[1], "threads")]
)
def test_python_processes_or_threads_that_print_together_keep_their_lines_whole(tenant, runtime, kind):
    tenant.deploy(runtime=runtime, code=zip_of({"index.py": PRINTS_TOGETHER}), MemorySize=1024, Timeout=60)
    sold = {f"[{till}, {seat}]" for till in range(4) for seat in range(500)}

    assert tenant.invoke(event=kind).result is True
    eventually(lambda: sold <= {line["message"] for line in json_lines(tenant, "logs", "sample")})


@pytest.mark.parametrize(
    "runtime, stream, wrapper",
    [
        *((runtime, "stdout", "io.TextIOWrapper(sys.stdout.buffer)") for runtime in PYTHONS),
        (PYTHONS[0], "stderr", "io.TextIOWrapper(sys.stderr.detach())"),
        (PYTHONS[1], "stdout", "open(1, 'w', closefd=False)"),
        (PYTHONS[2], "stdout", "codecs.getwriter('utf8')(sys.stdout.detach())"),
    ],
)
def test_what_python_prints_to_a_new_stream_is_logged_by_its_own_run(tenant, runtime, stream, wrapper):
    handler = f"""import codecs, io, sys, threading
threading.Thread().start()
sys.{stream} = {wrapper}
def handler(event, context): print("card of", event, file=sys.{stream})"""
    tenant.deploy(runtime=runtime, code=zip_of({"index.py": handler}))

    for buyer in "alice", "bob":
        tail = base64.b64decode(tenant.invoke(event=buyer, LogType="Tail").response["LogResult"]).decode()
        assert f"card of {buyer}" in tail and tail.count("card of") == 1


@pytest.mark.parametrize(
    "stream",
    ["None", "io.TextIOWrapper(io.BytesIO())", "open(1, 'w', closefd=False); sys.stdout.close()", "Logs()"],
)
def test_a_stream_that_cannot_be_flushed_fails_no_run(tenant, stream):
    handler = f"""import io, logging, sys
class Logs:
    def flush(self): logging.warning("flushed")
sys.stdout = {stream}
def handler(event, context): return logging.warning("sold") or 1"""
    tenant.deploy(code=zip_of({"index.py": handler}))

    assert tenant.invoke().result == 1


@pytest.mark.parametrize("runtime", NODES)
def test_node_lists_the_loopback_interface(tenant, runtime):
    handler = "const found = require('os').networkInterfaces(); exports.handler = async () => found"
    tenant.deploy(runtime=runtime, code=zip_of({"index.js": handler}))

    ((name, [address]),) = tenant.invoke().result.items()
    assert (name, address["cidr"], address["internal"]) == ("lo", "127.0.0.1/8", True)


def test_a_python_clone_keeps_its_threads_lines_apart(tenant):
    handler = """import os, threading
def handler(event, context):
    print("charging...", end="")
    (other := threading.Thread(target=print, args=["sold out"])).start(), other.join()
    print("done")
    return os.getpid()"""
    tenant.deploy_with_snap_start(runtime=PYTHONS[1], code=zip_of({"index.py": handler}))

    answer = eventually(lambda: (it := tenant.invoke(Qualifier="1", LogType="Tail")).result != 2 and it)

    assert b"\nsold out\ncharging...done\n" in base64.b64decode(answer.response["LogResult"])


@pytest.mark.parametrize("runtime", [PYTHONS[1], NODES[1]])
def test_a_function_that_has_replaced_its_environment_gets_each_trace_id(tenant, runtime):
    files = {
        "index.py": "import os\nos.environ = dict(os.environ)\nhandler = lambda *_: os.getenv('_X_AMZN_TRACE_ID', '')",
        "index.js": "process.env = { ...process.env }; exports.handler = async () => process.env._X_AMZN_TRACE_ID ?? ''",
    }
    tenant.deploy(runtime=runtime, code=zip_of(files))

    for answer in tenant.invoke(), tenant.invoke():
        assert answer.request_id.replace("-", "")[:24] in answer.result


def test_node_answers_though_a_library_has_replaced_its_timers(tenant):
    handler = "globalThis.setImmediate = undefined; exports.handler = async () => 'sold'"
    tenant.deploy(runtime=NODES[1], code=zip_of({"index.js": handler}))

    assert tenant.invoke().result == "sold"
