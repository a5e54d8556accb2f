"""Runs a Python function. README.md has the protocol.

Every import here is paid for by every cold start, so those that only a failure needs are made late.
"""

import _json
import builtins
import marshal
import os
import select
import sys
import time
from _signal import default_int_handler, signal
from _struct import Struct

from _lanternfish_output import flush_after_each_call, forget_forks

SimpleNamespace = type(sys.implementation)
CHANNEL = 3
READY, RESULT, ERROR, FATAL, EXITED, NOT_CLONEABLE = range(6)
NO_TOKEN = bytes(8)
EVENT_HEADER = Struct("<II8sQ36s")
REPLY_HEADER = Struct("<II")
STREAMS = (sys.stdout, sys.stderr)
FLUSHES = (*(it.flush for it in STREAMS), *(it.buffer.flush for it in STREAMS))
LOGS_JSON = os.environ.get("AWS_LAMBDA_LOG_FORMAT") == "JSON"
LAYER_FOLDERS = ("/opt/python/lib/python{}.{}/site-packages".format(*sys.version_info), "/opt/python")
MAX_PTH_BYTES = 64 << 10
SDK_FOLDER = os.path.dirname(os.__file__) + "/site-packages"
running = SimpleNamespace(request_id="")


def main():
    if template_mode := os.environ.pop("LANTERNFISH_TEMPLATE", None):
        # This comes before the function's own folders are put on the path, where they could shadow it.
        import lanternfish_template as template
    prepare_interpreter()
    # Asleep in `read`, this process would also be woken whenever the worker took a reply.
    channel = select.poll()
    channel.register(CHANNEL, select.POLLIN)
    read = open(CHANNEL, "rb", closefd=False).read
    name = os.environ["_HANDLER"]
    try:
        if template_mode in ("after-import", "after-priming"):
            template.record_init()
            handler = load_handler(name)
            if template_mode == "after-priming":
                template.begin_priming(LambdaContext)
                serve_events(handler, channel, read)
                running.request_id = ""
            run_hooks("BeforeSnapshotError", template.before_snapshot_hooks())
            become_clone(template)
            run_hooks("AfterRestoreError", template.after_restore_hooks())
        else:
            if template_mode:
                become_clone(template)
            handler = load_handler(name)
    except Exception as error:
        return reply(FATAL, report(error, ""), NO_TOKEN)
    serve_events(handler, channel, read)


def serve_events(handler, channel, read):
    """Reports `ready`, and runs invokes until the channel is closed or priming is over."""
    reply(READY, b"", NO_TOKEN)
    while channel.poll() and (header := read(EVENT_HEADER.size)):
        extras_length, payload_length, token, deadline_ms, request_id = EVENT_HEADER.unpack(header)
        if token == NO_TOKEN:
            return
        extras, payload = extras_length and read(extras_length), read(payload_length)
        request_id = running.request_id = request_id.decode()
        try:
            context = LambdaContext(request_id, deadline_ms, extras)
            kind, body = RESULT, encode(handler(decode(payload), context))
        except Exception as error:
            kind, body = ERROR, report(error, request_id)
        reply(kind, body, token)


class LambdaContext:
    function_name = os.environ["AWS_LAMBDA_FUNCTION_NAME"]
    function_version = os.environ["AWS_LAMBDA_FUNCTION_VERSION"]
    invoked_function_arn = os.environ["LANTERNFISH_FUNCTION_ARN"]
    memory_limit_in_mb = os.environ["AWS_LAMBDA_FUNCTION_MEMORY_SIZE"]
    log_group_name = os.environ["AWS_LAMBDA_LOG_GROUP_NAME"]
    log_stream_name = os.environ["AWS_LAMBDA_LOG_STREAM_NAME"]
    client_context = tenant_id = None
    identity = SimpleNamespace(cognito_identity_id=None, cognito_identity_pool_id=None)
    _exported_trace = ""

    def __init__(self, request_id, deadline_ms, extras):
        self.aws_request_id = request_id
        self._deadline_ms = deadline_ms
        trace = ""
        if extras:
            arn_suffix, trace, client_context, *_ = extras.decode().split("\n")
            self.invoked_function_arn += arn_suffix
            if client_context:
                self.client_context = parse_client_context(client_context)
        if trace != self._exported_trace:
            LambdaContext._exported_trace = trace
            export_trace(trace)

    def get_remaining_time_in_millis(self):
        return max(0, self._deadline_ms - int(time.time() * 1000))

    def log(self, message):
        sys.stdout.write(str(message))


def parse_client_context(text):
    fields = decode(text.encode())
    client = fields.get("client")
    return SimpleNamespace(
        custom=fields.get("custom"), env=fields.get("env"), client=client and SimpleNamespace(**client)
    )


def export_trace(trace):
    """X-Ray's libraries and OpenTelemetry's each look in a variable of their own."""
    for name in ("_X_AMZN_TRACE_ID", "TRACEPARENT"):
        os.environ.pop(name, None)
    if trace:
        os.environ["_X_AMZN_TRACE_ID" if "Root=" in trace else "TRACEPARENT"] = trace


class Fault(Exception):
    """An error of the kind that Lambda names `Runtime.<name>`."""

    def __init__(self, name, message):
        super().__init__(message)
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
    module_name, _, function_name = name.replace("/", ".").rpartition(".")
    if not module_name:
        raise Fault("MalformedHandlerName", f"Bad handler '{name}': it should look like 'module.function'")
    try:
        __import__(module_name)
    except ImportError as error:
        raise Fault("ImportModuleError", f"Unable to import module '{module_name}': {error}") from None
    except SyntaxError as error:
        raise Fault("UserCodeSyntaxError", f"Syntax error in module '{module_name}': {error}") from None
    handler = getattr(sys.modules[module_name], function_name, None)
    if not callable(handler):
        raise Fault("HandlerNotFound", f"Handler '{function_name}' missing on module '{module_name}'")
    return handler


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
    forget_forks()
    os.environ["AWS_LAMBDA_LOG_STREAM_NAME"] = LambdaContext.log_stream_name = outcome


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
    except ValueError as error:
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
        return "".join(pieces).encode()
    except (TypeError, ValueError, RecursionError) as error:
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
json_pieces = make_encoder(_json.encode_basestring_ascii)
json_pieces_with_numbers = make_encoder(
    lambda text: str(text) if type(text) is Number else _json.encode_basestring_ascii(text)
)


def report(error, request_id):
    """Logs an error, and returns it in Lambda's form."""
    import traceback

    error_type = error.error_type if isinstance(error, Fault) else type(error).__name__
    frames = [
        frame
        for frame in traceback.extract_tb(error.__traceback__)
        if frame.filename != report.__code__.co_filename
    ]
    stack = traceback.format_list(frames)
    trace = "Traceback (most recent call last):\n" + "".join(stack) if stack else ""
    body = {"errorMessage": str(error), "errorType": error_type, "requestId": request_id, "stackTrace": stack}
    write_record(
        json_record("ERROR", time.time(), body) if LOGS_JSON else f"[ERROR] {error_type}: {error}\n{trace}"
    )
    return encode(body)


def write_record(text):
    """Logs one record, however many lines it has. README.md describes the two marks."""
    flush_output()
    message = b"\xff-" + text.rstrip("\n").encode(errors="replace").replace(b"\n", b"\xfe") + b"\n"
    try:
        while message:
            message = message[os.write(1, message) :]
    except OSError:
        pass  # The function has closed its output, and its error must still be answered.


def json_record(level, unix_time, fields):
    import json

    timestamp = (
        time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(unix_time)) + f".{int(unix_time % 1 * 1000):03}Z"
    )
    return json.dumps({"timestamp": timestamp, "level": level, **fields}, default=str, ensure_ascii=False)


def flush_output():
    for stream in getattr(sys, "stdout", None), getattr(sys, "stderr", None):
        # The function may have wrapped the output anew. A class of its own is left alone, since its `flush` may log.
        if type(stream) is type(STREAMS[0]) and stream not in STREAMS:
            try:
                if stream.fileno() in (1, 2):
                    stream.flush()
            except Exception:
                pass  # It is closed, or writes to no file.
    for flush in FLUSHES:
        try:
            flush()
        except (ValueError, OSError):
            pass  # The handler has closed it, or its descriptor.


def reply(kind, body, token):
    # The worker takes what was printed before the reply to be this invoke's.
    flush_output()
    message = REPLY_HEADER.pack(kind, len(body)) + body + token
    written = os.write(CHANNEL, message)
    while written < len(message):
        written += os.write(CHANNEL, message[written:])


class LoggingSetup:
    """Gives `logging` a handler, as Lambda does, but only once something imports it."""

    @classmethod
    def find_spec(cls, name, path, target=None):
        if name != "logging":
            return None
        spec = next(
            filter(None, (other.find_spec(name, path) for other in sys.meta_path if other is not cls))
        )
        execute = spec.loader.exec_module
        spec.loader.exec_module = lambda module: (execute(module), cls.configure(module))
        return spec

    @classmethod
    def configure(cls, logging):
        layout = "[%(levelname)s]\t%(asctime)s.%(msecs)03dZ\t%(aws_request_id)s\t%(message)s"
        handler = logging.StreamHandler(SimpleNamespace(write=write_record))
        handler.addFilter(cls.add_request_id)
        handler.setFormatter(
            cls.json_formatter(logging) if LOGS_JSON else logging.Formatter(layout, "%Y-%m-%dT%H:%M:%S")
        )
        logging.root.addHandler(handler)
        if level := os.environ.get("AWS_LAMBDA_LOG_LEVEL", "").upper():
            logging.root.setLevel(getattr(logging, level.replace("TRACE", "DEBUG"), logging.WARNING))

    @staticmethod
    def json_formatter(logging):
        standard_fields = {*vars(logging.LogRecord("", 0, "", 0, "", (), None)), "message", "aws_request_id"}

        class JsonFormatter(logging.Formatter):
            def format(self, record):
                fields = {
                    "message": record.getMessage(),
                    "logger": record.name,
                    "requestId": running.request_id,
                }
                if record.exc_info and (error := record.exc_info[1]):
                    fields["errorType"] = type(error).__name__
                    fields["errorMessage"] = str(error)
                    fields["stackTrace"] = logging.traceback.format_tb(error.__traceback__)
                extras = {name: value for name, value in vars(record).items() if name not in standard_fields}
                return json_record(record.levelname, record.created, extras | fields)

        return JsonFormatter()

    @staticmethod
    def add_request_id(record):
        record.aws_request_id = running.request_id
        return True


def prepare_interpreter():
    os.set_inheritable(CHANNEL, False)
    # This file's folder, for `snapshot_restore_py`, and the AWS SDK come after everything of the function's.
    sys.path += [sys.path[0], SDK_FOLDER]
    sys.path[0] = os.environ["LAMBDA_TASK_ROOT"]
    # The function may have set a PYTHONPATH of its own, which does not hide its layers on Lambda.
    sys.path[1:1] = [folder for folder in LAYER_FOLDERS if folder not in sys.path and os.path.isdir(folder)]
    sys.meta_path.insert(0, LoggingSetup)
    sys.stdout.reconfigure(line_buffering=True)
    flush_after_each_call((print, sys.stdout.write, sys.stdout.buffer.write, signal, may_print, *FLUSHES))
    # These come from the `site` module, which is skipped to save time.
    builtins.exit = builtins.quit = sys.exit


def may_print(signal_handler):
    """The handlers of SIGINT that Python and `asyncio.run` set print nothing."""
    if not callable(signal_handler) or signal_handler is default_int_handler:
        return False
    is_partial = getattr(type(signal_handler), "__module__", None) == "functools"
    name = is_partial and getattr(getattr(signal_handler, "func", None), "__qualname__", None)
    return name != "Runner._on_sigint"


if __name__ == "__main__":
    main()
