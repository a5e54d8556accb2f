"""Runs a Python function. README.md has the protocol.

Every import here is paid for by every cold start, so those that only a failure needs are made late.
"""

import _json
import builtins
import marshal
import os
import sys
import time
from _io import BufferedWriter, TextIOWrapper
from _struct import Struct

from _lanternfish_runtime import (
    export_trace,
    receive_event,
    send_reply,
    unbuffer_output,
    write_output,
    writes_to_log,
)

SimpleNamespace = type(sys.implementation)
CHANNEL, MODE = 3, 5
OWN_RUNTIME_API = "127.0.0.1:901"
READY, RESULT, ERROR, FATAL, EXITED, NOT_CLONEABLE = range(6)
NO_TOKEN = bytes(8)
REPLY_HEADER = Struct("<II")
OWN_FOLDER = sys.path[0]
SYS_VARIABLES = vars(sys)
# `os.environ` would call `setenv`, which never frees a value.
OS_ENVIRON, ENVIRONMENT = os.environ, os.environ._data
LOGS_JSON = os.environ.get("AWS_LAMBDA_LOG_FORMAT") == "JSON"
LAYER_FOLDERS = ("/opt/python/lib/python{}.{}/site-packages".format(*sys.version_info), "/opt/python")
MAX_PTH_BYTES = 64 << 10
STANDARD_FOLDER = os.path.dirname(os.__file__)
SDK_FOLDER = STANDARD_FOLDER + "/site-packages"
FUNCTION_ARN = os.environ["LANTERNFISH_FUNCTION_ARN"]
W3C_FIELDS = ("traceparent", "tracestate", "baggage")
running = SimpleNamespace(request_id="", traceparent=b"", proxy=None)
unbuffered_streams = []


def main():
    # These come before the function's own folders are put on the path, where they could shadow them.
    if (template_mode := take_template_mode()) == "exact":
        import lanternfish_exact as exact
    elif template_mode:
        import lanternfish_template as template
    proxy = running.proxy = find_proxy()
    prepare_interpreter()
    name = os.environ["_HANDLER"]
    try:
        if template_mode in ("after-import", "after-priming"):
            template.record_init()
            handler = load_handler(name)
            if template_mode == "after-priming":
                template.begin_priming(LambdaContext)
                serve_events(handler)
                running.request_id = ""
            run_hooks("BeforeSnapshotError", template.before_snapshot_hooks())
            become_clone(template)
            run_hooks("AfterRestoreError", template.after_restore_hooks())
        elif template_mode == "exact":
            exact.begin(ImportHook.adapters, CONTEXT_FIELDS)
            try:
                handler = load_handler(name)
            finally:
                exact.fork()
        else:
            if template_mode:
                become_clone(template)
            handler = load_handler(name)
    except Exception as error:
        return LambdaRuntimeClient().post_init_error(report(error, "").decode())
    if not proxy:
        return serve_events(handler)
    for running.request_id, *event in proxy.events():
        handle_event_request(LambdaRuntimeClient(), handler, running.request_id, *event)


def take_template_mode() -> str:
    try:
        if os.readlink(f"/proc/self/fd/{MODE}") != "/memfd:template-mode (deleted)":
            return ""
    except OSError:
        return ""
    with open(MODE, "rb", buffering=0) as file:
        return file.readall().decode()


def find_proxy():
    """If a wrapper has named another Runtime API, every event and reply must go by that."""
    if (address := os.environ.get("AWS_LAMBDA_RUNTIME_API", OWN_RUNTIME_API)) == OWN_RUNTIME_API:
        return None
    return import_own("lanternfish_runtime_api").RuntimeApi(address, FUNCTION_ARN)


def serve_events(handler):
    """Reports `ready`, and runs invokes until the channel is closed or priming is over."""
    client = LambdaRuntimeClient()
    reply(READY, b"", NO_TOKEN)
    while True:
        request_id, token, payload, deadline_ms, extras = receive_event()
        if token == NO_TOKEN:
            return
        running.request_id = request_id
        handle_event_request(client, handler, token, payload, deadline_ms, extras)


def handle_event_request(client, handler, token, payload, deadline_ms, extras):
    """This and `LambdaRuntimeClient` are named as in AWS's client, because monitors such as Sentry wrap them."""
    try:
        arn_suffix, trace, client_context, traceparent, _ = extras.split(b"\n")
        ENVIRONMENT[b"_X_AMZN_TRACE_ID"] = trace
        export_trace(trace)
        if os.environ is not OS_ENVIRON:
            os.environ["_X_AMZN_TRACE_ID"] = trace.decode()
        if traceparent != running.traceparent:
            export_traceparent(traceparent)
        context = LambdaContext(running.request_id, deadline_ms, arn_suffix, client_context)
        result = encode(handler(decode(payload), context))
    except Exception as error:
        client.post_invocation_error(token, report(error, running.request_id))
    else:
        client.post_invocation_result(token, result)


class LambdaRuntimeClient:
    def post_init_error(self, error):
        reply(FATAL, error.encode(), NO_TOKEN)

    def post_invocation_result(self, token, result):
        reply(RESULT, result, token)

    def post_invocation_error(self, token, error):
        reply(ERROR, error, token)


def export_traceparent(traceparent):
    """OpenTelemetry's libraries look for W3C's header in this variable."""
    running.traceparent = traceparent
    os.environ.pop("TRACEPARENT", None)
    if traceparent:
        os.environ["TRACEPARENT"] = traceparent.decode()


def describe(value, names):
    return f"{type(value).__name__}([{','.join(f'{name}={getattr(value, name)}' for name in names)}])"


class Fields:
    """Each field that was not given is None."""

    __slots__ = ()

    def __init__(self, given=None):
        for name in self.__slots__:
            setattr(self, name, given.get(name) if isinstance(given, dict) else None)

    def __repr__(self):
        return describe(self, self.__slots__)


class CognitoIdentity(Fields):
    __slots__ = ["cognito_identity_id", "cognito_identity_pool_id"]


class ClientContext(Fields):
    __slots__ = ["custom", "env", "client"]


class Client(Fields):
    __slots__ = ["installation_id", "app_title", "app_version_name", "app_version_code", "app_package_name"]


# Each context has these as its own, so that `vars` lists them.
CONTEXT_FIELDS = {
    "aws_request_id": None,
    "log_group_name": os.environ["AWS_LAMBDA_LOG_GROUP_NAME"],
    "log_stream_name": os.environ["AWS_LAMBDA_LOG_STREAM_NAME"],
    "function_name": os.environ["AWS_LAMBDA_FUNCTION_NAME"],
    "memory_limit_in_mb": os.environ["AWS_LAMBDA_FUNCTION_MEMORY_SIZE"],
    "function_version": os.environ["AWS_LAMBDA_FUNCTION_VERSION"],
    "invoked_function_arn": FUNCTION_ARN,
    "client_context": None,
    "identity": CognitoIdentity(),
    "tenant_id": None,
    "_epoch_deadline_time_in_ms": None,
}


class LambdaContext:
    _w3c_fields = {}

    def __init__(self, request_id, deadline_ms, arn_suffix, client_context):
        self.__dict__ = own = CONTEXT_FIELDS.copy()
        own["aws_request_id"], own["_epoch_deadline_time_in_ms"] = request_id, deadline_ms
        if arn_suffix:
            self.invoked_function_arn += arn_suffix.decode()
        if client_context and isinstance(fields := decode(client_context), dict):
            self.client_context = ClientContext(fields)
            if self.client_context.client is not None:
                self.client_context.client = Client(fields["client"])
            if isinstance(w3c := fields.get("w3c"), dict):
                self._w3c_fields = {name: w3c[name] for name in W3C_FIELDS if isinstance(w3c.get(name), str)}

    def get_remaining_time_in_millis(self):
        return max(0, self._epoch_deadline_time_in_ms - int(time.time() * 1000))

    def w3c(self):
        return dict(self._w3c_fields)

    def log(self, msg):
        write_record(str(msg))

    def __repr__(self):
        return describe(self, [name for name in CONTEXT_FIELDS if name[0] != "_"])


class Fault(Exception):
    """An error of the kind that Lambda names `Runtime.<name>`."""

    def __init__(self, name, message, stack=()):
        super().__init__(message)
        self.stack = list(stack)
        self.error_type = f"Runtime.{name}"


def load_site_files():
    """Does what `site` would for the function's own folders. That runs its code, so it comes just before the handler."""
    own_folders = [sys.path[0], *filter(os.path.isdir, LAYER_FOLDERS)]
    paths = (f"{folder}/{name}" for folder in own_folders for name in sorted(os.listdir(folder)))
    pth_files = [os.path.split(path) for path in paths if path.endswith(".pth") and is_short_text(path)]
    customizations = [
        f"{folder}/sitecustomize{ending}"
        for folder in os.environ.get("PYTHONPATH", "").split(":")
        if folder != os.environ["LAMBDA_RUNTIME_DIR"]
        for ending in (".py", "")
    ]
    is_customized = any(map(os.path.exists, customizations))
    if pth_files or is_customized:
        import site

        if is_customized:
            site.execsitecustomize()
        for folder, name in pth_files:
            if not name.startswith("."):
                site.addpackage(folder, name, None)
        sys.path.sort(key=SDK_FOLDER.__eq__)


def is_short_text(path):
    """PyTorch's weights end in `.pth` too."""
    try:
        with open(path, "rb") as file:
            return "\0" not in file.read(MAX_PTH_BYTES).decode() and not file.read(1)
    except (OSError, ValueError):
        return False


def load_handler(name):
    load_site_files()
    if "." not in name:
        reason = "not enough values to unpack (expected 2, got 1)"
        raise Fault("MalformedHandlerName", f"Bad handler '{name}': {reason}")
    path, function_name = name.rsplit(".", 1)
    module_name = path.replace("/", ".")
    try:
        __import__(module_name)
    except ImportError as error:
        raise Fault("ImportModuleError", f"Unable to import module '{path}': {error}") from None
    except SyntaxError as error:
        place = f'  File "{error.filename}" Line {error.lineno}\n    {error.text}'
        raise Fault("UserCodeSyntaxError", f"Syntax error in module '{path}': {error}", [place]) from None
    handler = getattr(sys.modules[module_name], function_name, None)
    if callable(handler):
        return handler
    if module_name in sys.builtin_module_names:
        raise Fault("BuiltInModuleConflict", f"Cannot use built-in module {path} as a handler module")
    raise Fault("HandlerNotFound", f"Handler '{function_name}' missing on module '{path}'")


def run_hooks(fault_name, hooks):
    for function, arguments, keywords in hooks:
        try:
            function(*arguments, **keywords)
        except Exception as error:
            fault = Fault(fault_name, f"{type(error).__name__}: {error}")
            raise fault.with_traceback(error.__traceback__) from None


def become_clone(template):
    """Makes this process a template, and returns in each of its clones."""
    outcome = template.serve(flush_output)
    if isinstance(outcome, bytes):
        reply(NOT_CLONEABLE, outcome, NO_TOKEN)
        os._exit(0)
    os.environ["AWS_LAMBDA_LOG_STREAM_NAME"] = CONTEXT_FIELDS["log_stream_name"] = outcome


def decode(payload):
    try:
        text = payload.decode()
        event, end = scan_json(text, 0)
        if end == len(text):
            return event
    except Exception:
        pass
    return decode_unusual(payload)


def decode_unusual(payload):
    """Space around the value, another encoding, or not JSON at all."""
    if payload != (stripped := payload.strip(b" \t\r\n")):
        return decode(stripped)
    import json

    try:
        return json.loads(payload or "{}")
    except (ValueError, RecursionError) as error:
        raise Fault("UnmarshalError", f"Unable to unmarshal input: {error}") from None


def encode(result):
    if type(result) is not dict:
        if type(result).__name__ == "coroutine":
            result = run_to_completion(result)
        if isinstance(result, bytes):
            return result
    try:
        try:
            # This is the fastest way to find that it holds only the built-in types, and so no named tuple.
            marshal.dumps(result)
            pieces = json_pieces(result, 0)
        except (TypeError, ValueError):
            pieces = json_pieces_with_numbers(simplify(result), 0)
        # Half of a surrogate pair has no UTF-8, and Python's escape for it is also JSON's.
        return "".join(pieces).encode("utf-8", "backslashreplace")
    except Exception as error:
        raise Fault("MarshalError", f"Unable to marshal response: {error}") from None


def run_to_completion(coroutine):
    """Every invoke gets the same loop, so that clients made in one still work in the next."""
    import asyncio

    try:
        loop = asyncio.get_event_loop()
    except RuntimeError:
        # From Python 3.14 on, asking for the loop does not make one.
        asyncio.set_event_loop(loop := asyncio.new_event_loop())
    return loop.run_until_complete(coroutine)


class Number(str):
    """A `Decimal`'s digits, which a float could not hold."""


def simplify(value):
    """Converts what Lambda's encoder, `simplejson`, takes beyond JSON's own types."""
    if isinstance(value, (str, int, float, type(None))):
        return value
    if isinstance(value, bytes):
        return value.decode()
    if callable(as_dict := getattr(value, "_asdict", None)):
        value = as_dict()
    if isinstance(value, dict):
        return {key.decode() if isinstance(key, bytes) else key: simplify(it) for key, it in value.items()}
    if isinstance(value, (list, tuple)):
        return list(map(simplify, value))
    if isinstance(value, getattr(sys.modules.get("decimal"), "Decimal", ())):
        return Number("NaN" if value.is_nan() else value)
    return value


def refuse(value):
    raise TypeError(f"Object of type {type(value).__name__} is not JSON serializable")


def make_encoder(quote):
    """It keeps no record of where it has been, so a value that holds itself ends in a RecursionError."""
    return _json.make_encoder(None, refuse, quote, None, ": ", ", ", False, False, True)


# `json` imports `re`, and that doubles the time to start. Its C half does all that a well-formed invoke needs.
scan_json = _json.make_scanner(
    SimpleNamespace(
        strict=True,
        object_hook=None,
        object_pairs_hook=None,
        parse_float=float,
        parse_int=int,
        parse_constant=float,
    )
)
quote = _json.encode_basestring if sys.version_info >= (3, 12) else _json.encode_basestring_ascii
json_pieces = make_encoder(quote)
json_pieces_with_numbers = make_encoder(lambda text: str(text) if type(text) is Number else quote(text))


def report(error, request_id):
    """Logs an error, and returns it in Lambda's form."""
    import traceback

    error_type = error.error_type if isinstance(error, Fault) else type(error).__name__
    frames = [
        tuple(frame)
        for frame in traceback.extract_tb(error.__traceback__)
        if frame.filename != report.__code__.co_filename
    ]
    stack = isinstance(error, Fault) and error.stack or traceback.format_list(frames)
    body = {"errorMessage": str(error), "errorType": error_type, "requestId": request_id, "stackTrace": stack}
    if LOGS_JSON:
        timestamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        write_record(encode({"timestamp": timestamp, "level": "ERROR", **body}).decode())
    else:
        title = ": ".join(filter(None, [error_type, body["errorMessage"]]))
        write_record(f"[ERROR] {title}\nTraceback (most recent call last):\n{''.join(stack)}")
    return encode(body)


def write_record(text):
    """Logs one record, however many lines it has. README.md describes the two marks."""
    flush_output()
    record = text.rstrip("\n").encode(errors="replace")
    if writes_to_log():
        record = b"\xff-" + record.replace(b"\n", b"\xfe")
    try:
        write_output(record + b"\n")
    except OSError:
        pass  # The function has closed its output, and its error must still be answered.


def flush_output():
    stdout, stderr = SYS_VARIABLES.get("stdout"), SYS_VARIABLES.get("stderr")
    if stdout is unbuffered_streams[0] and stderr is unbuffered_streams[1]:
        return
    for stream in stdout, stderr:
        # The function may have wrapped the output anew. A class of its own is left alone, since its `flush` may log.
        if type(stream) is TextIOWrapper and stream not in unbuffered_streams:
            try:
                if stream.fileno() in (1, 2):
                    stream.flush()
            except Exception:
                pass  # It is closed, or writes to no file.


def reply(kind, body, token):
    # The worker takes what was printed before the reply to be this invoke's.
    flush_output()
    if running.proxy:
        return running.proxy.reply(kind, body, token)
    send_reply(REPLY_HEADER.pack(kind, len(body)) + body + token)


# On Lambda the runtime has imported these, so functions get away with importing only the package.
IMPLIED_MODULES = {
    "collections": ["abc"],
    "concurrent": ["futures"],
    "importlib": ["machinery", "util"],
    "urllib": ["parse"],
}


class ImportHook:
    """Makes a few standard packages as they are on Lambda, but only once something imports them."""

    # An exact template's, by the name of a module.
    adapters = {}

    @classmethod
    def find_spec(cls, name, path, target=None):
        if name != "logging" and name not in IMPLIED_MODULES and name not in cls.adapters:
            return None
        later_finders = [
            it for it in sys.meta_path[sys.meta_path.index(cls) + 1 :] if hasattr(it, "find_spec")
        ]
        spec = next(filter(None, (finder.find_spec(name, path, target) for finder in later_finders)), None)
        stem = f"{STANDARD_FOLDER}/{name.replace('.', '/')}"
        is_native_package = name.startswith("numpy.") and str(spec and spec.origin).endswith(".so")
        if spec and (spec.origin in (f"{stem}/__init__.py", f"{stem}.py") or is_native_package):
            execute = spec.loader.exec_module
            spec.loader.exec_module = lambda module: (execute(module), cls.adapt(module))
        return spec

    @staticmethod
    def adapt(package):
        def import_implied(name):
            if name not in IMPLIED_MODULES[package.__name__]:
                raise AttributeError(f"module {package.__name__!r} has no attribute {name!r}")
            return __import__(f"{package.__name__}.{name}", fromlist=["__name__"])

        if package.__name__ == "logging":
            import_own("lanternfish_logging").configure(write_record, running, LOGS_JSON)
        elif package.__name__ in IMPLIED_MODULES:
            package.__getattr__ = import_implied
        if adapter := ImportHook.adapters.pop(package.__name__, None):
            adapter(package)


def import_own(name):
    """Loads one of the files beside this one, whatever the function has done to `sys.path`."""
    from _frozen_importlib import module_from_spec
    from _frozen_importlib_external import PathFinder

    spec = PathFinder.find_spec(name, [OWN_FOLDER])
    spec.loader.exec_module(module := module_from_spec(spec))
    return module


def prepare_interpreter():
    os.set_inheritable(CHANNEL, False)
    # This file's folder, for `snapshot_restore_py`, and the AWS SDK come after everything of the function's.
    sys.path += [OWN_FOLDER, SDK_FOLDER]
    sys.path[0] = os.environ["LAMBDA_TASK_ROOT"]
    # The function may have set a PYTHONPATH of its own, which does not hide its layers on Lambda.
    sys.path[1:1] = [folder for folder in LAYER_FOLDERS if folder not in sys.path and os.path.isdir(folder)]
    sys.meta_path.insert(0, ImportHook)
    hide_bytecode_from_other_compilers()
    prepare_output()
    # These come from the `site` module, which is skipped to save time.
    builtins.exit = builtins.quit = sys.exit


def hide_bytecode_from_other_compilers():
    """The bytecode that is added at upload is Python's own, so a loader that reads or compiles in another way must not find it."""
    from _frozen_importlib_external import SourceFileLoader

    usual_stats = SourceFileLoader.path_stats
    usual_steps = [SourceFileLoader.get_data, SourceFileLoader.source_to_code]

    def path_stats(self, path):
        is_usual = [
            getattr(it, "__func__", None) for it in (self.get_data, self.source_to_code)
        ] == usual_steps
        if not is_usual and str(path).startswith(("/var/task/", "/opt/")):
            raise OSError("bytecode is not cached for this loader")
        return usual_stats(self, path)

    SourceFileLoader.path_stats = path_stats


def prepare_output():
    for name in "stdout", "stderr":
        stream = getattr(sys, name)
        # PYTHONUNBUFFERED leaves out the layer whose `write` is replaced.
        if type(stream.buffer) is not BufferedWriter:
            stream = open(stream.fileno(), "w", encoding=stream.encoding, errors=stream.errors, closefd=False)
            vars(sys).update({name: stream, f"__{name}__": stream})
        stream.reconfigure(line_buffering=False, write_through=True)
        unbuffered_streams.append(stream)
    unbuffer_output((print, sys.stdout.buffer.write, sys.stderr.buffer.write))


if __name__ == "__main__":
    main()
elif __name__ == "__mp_main__":
    # This is a new interpreter of `multiprocessing`'s. It may be killed with its sandbox, and so never flush a buffer.
    sys.stdout.reconfigure(line_buffering=True)
