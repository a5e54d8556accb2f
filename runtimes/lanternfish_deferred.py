"""Lets an exact template go on past times, IDs and random values that its import only stores.

The standard library's sources of them return *deferred* objects: a real float, int, bytes, str or datetime whose value
lies in memory that can't be read. Any use of one ends the watch. Each clone makes the real calls, in order, and fills the
values in. A source that is missing here is seen by the watcher, and only makes the fork earlier.

A stand-in returns `NotImplemented` to have the real function called. The fork may come at any of its instructions, as when it
reads a deferred argument or a finalizer runs, and it then goes on in each clone. `defer` and `undo_at_fork` allow for that.
"""

from __future__ import annotations

import _random
import os
import sys
import time

import _lanternfish_exact as native

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import CodeType, FrameType
    from typing import Any

# In bytes, or for a number in bits. Any number then fits in the page that its sample is given.
MAX_LENGTH = 8192
MAX_UNSEEDED = 64
# An unseeded generator has this seed in the template, so that any change of its state shows, however it was made.
PLACEHOLDER_SEED = 0x6C616E7465726E66_69736820756E7365_65646564
# Python has one object for each small number, so `is` would tell a deferred one from it.
MIN_DRAWN_BITS = 24
LOG_STREAM = b"AWS_LAMBDA_LOG_STREAM_NAME"
# By type, how many of an object's first bytes say nothing of its value. Each size ends with a null byte.
HEADERS = {float: 16, int: 16, bytes: b"".__sizeof__() - 1, str: "".__sizeof__() - 1}
DATETIME_HEADER, NAIVE_DATETIME_END = 24, 36
MONITORING_TOOL = 4
TAKES_ANY_KEYWORD = 8
MULTIPROCESSING_FILE = os.path.dirname(os.__file__) + "/multiprocessing/process.py"
QUARTER_S = 91 * 86400
JULIAN_YEAR_S = 365.25 * 86400
MAX_SMALL_NUMBER = 256

# The function may replace any of these in their modules.
urandom, gmtime, localtime, read_clock, StructTime = (
    os.urandom,
    time.gmtime,
    time.localtime,
    time.time,
    time.struct_time,
)
Generator, asctime = _random.Random, time.asctime
began = read_clock()
PLACEHOLDER_STATE = Generator(PLACEHOLDER_SEED).getstate()

# Each deferred object, and the call that makes its value.
pending: list[tuple[Any, Callable[[], Any]]] = []
filled_count = 0
# By `id`, the instances of `random.Random` that were given no seed. `is_unseeded` says which still have none.
unseeded: dict[int, Any] = {}
undo_steps: list[Callable[[], object]] = []
after_fork_steps: list[Callable[[], object]] = []
# Given the caller of `os.urandom`, each says whether an adapter is about to replace all that the bytes go into.
replacements: list[Callable[[FrameType], bool]] = []
# What has put a placeholder where no clone would replace it, such as one of those whose caller has been given zeroes.
# A fork meanwhile costs the template.
unreplaced: list[object] = []
# The code whose next reading of the clock will be replaced, so that any value will do.
undated: list[CodeType] = []
# By `id`, about what each deferred time of day will be, and each number that is computed from one.
estimates: dict[int, float] = {}
dates: list[time.struct_time] = []
clones_log_stream = ""
waiting_adapters: dict[str, Callable[[Any], None]] = {}


def begin(adapters: dict[str, Callable[[Any], None]]) -> None:
    global waiting_adapters
    waiting_adapters = adapters
    for name in "time", "monotonic", "perf_counter":
        defer_clock(getattr(time, name), 0.5)
        defer_clock(getattr(time, name + "_ns"), 1)
    native.intercept(localtime, lambda module, seconds=None: defer_date(localtime, seconds))
    native.intercept(gmtime, lambda module, seconds=None: defer_date(gmtime, seconds))
    native.intercept(asctime, defer_date_text)
    native.intercept(time.get_clock_info, ignore_reading)
    native.intercept(time.tzset, assume_year)
    native.intercept(urandom, defer_bytes)
    replacements.append(is_first_authkey)
    native.intercept_concat(defer_concat)
    native.intercept_arithmetic(defer_arithmetic)
    defer_generators()
    defer_log_stream()


def restore() -> None:
    if unreplaced:
        native.give_up(b"it was interrupted as it seeded a generator or wrote a log line")
    for step in undo_steps:
        step()
    for generator in list(unseeded.values()):
        if not is_unseeded(generator):
            del unseeded[id(generator)]


def undo_at_fork(step: Callable[[], object]) -> None:
    """Steps run in reverse order. One may run twice."""
    undo_steps.insert(0, step)
    if not native.is_template():
        step()


def fill(log_stream: str) -> None:
    """Raises an error if the template has assumed what no longer holds."""
    global clones_log_stream
    clones_log_stream = log_stream
    for generator in unseeded.values():
        Generator.seed(generator)
    for step in after_fork_steps:
        step()
    fill_pending()


def fill_pending() -> None:
    global filled_count
    for hidden, make in pending[filled_count:]:
        filled_count += 1
        value = make()
        # A datetime that has no zone is allocated without that field.
        is_short = type(value) not in HEADERS and value.tzinfo is None
        end = NAIVE_DATETIME_END if is_short else value.__sizeof__()
        native.fill(hidden, value, HEADERS.get(type(value), DATETIME_HEADER), end)


def defer(sample: object, make: Callable[[], object]) -> Any:
    """A sample of bytes or text must be new, and have the value's length. Once the watch has ended, nothing is deferred."""
    hidden = native.hide(sample, HEADERS.get(type(sample), DATETIME_HEADER), sample.__sizeof__())
    if hidden is not NotImplemented:
        pending.append((hidden, make))
        if not native.is_template():
            fill_pending()
    return hidden


def defer_text(length: int, make: Callable[[], str]) -> Any:
    return defer("0" * length, make) if is_length(length) else NotImplemented


def is_length(value: object) -> bool:
    """Python shares its objects that are shorter."""
    return type(value) is int and 2 <= value <= MAX_LENGTH


def draw_below(limit: int) -> int:
    return int.from_bytes(urandom(limit.bit_length() // 8 + 17)) % limit


def defer_clock(clock: Callable[[], object], sample: object) -> None:
    def read(module: object) -> object:
        if sys._getframe(1).f_code in undated:
            undated.clear()
            return sample
        reading = defer(sample, clock)
        if clock is read_clock:
            estimates[id(reading)] = began
        return reading

    native.intercept(clock, read)


def ignore_reading(module: object, *arguments: object) -> object:
    if all(type(it) is str for it in arguments):
        native.allow_readings()
    return NotImplemented


def assume_year(module: object) -> object:
    """`time.tzset` reads the clock only to find the zone's names and offsets in this year."""

    def check() -> None:
        if read_clock() // JULIAN_YEAR_S != began // JULIAN_YEAR_S:
            raise ValueError("the year has changed")

    after_fork_steps.append(check)
    return ignore_reading(module)


def is_in_utc() -> bool:
    return not any(localtime(began + quarter * QUARTER_S).tm_gmtoff for quarter in range(4))


def defer_date(convert: Callable[[float], time.struct_time], seconds: Any) -> object:
    """The year is not hidden, since dateutil computes with it as it is imported. Each clone checks it."""
    is_now = seconds is None or (
        native.is_hidden(seconds) and abs(estimates.get(id(seconds), 0) - began) <= 1
    )
    if not is_now or not is_in_utc():
        return NotImplemented
    today = convert(began)
    now: list[int] = []

    def reader(index: int) -> Callable[[], int]:
        return lambda: read(index)

    def read(index: int) -> int:
        if not now:
            now.extend(gmtime() if seconds is None else gmtime(seconds))
        if now[0] != today.tm_year:
            raise ValueError("the year has changed")
        return now[index]

    fields = [defer(1, reader(index)) for index in range(1, 8)]
    if any(field is NotImplemented for field in fields):
        return NotImplemented
    dates.append(StructTime((today.tm_year, *fields, 0, today.tm_zone, 0)))
    return dates[-1]


def defer_date_text(module: object, date: Any = None) -> object:
    is_deferred = any(it is date for it in dates)
    return (
        defer_text(len("Thu Jan  1 00:00:00 1970"), lambda: asctime(date)) if is_deferred else NotImplemented
    )


def defer_bytes(module: object, size: Any) -> object:
    # Even a single byte that it returns is a new object.
    if type(size) is not int or not 1 <= size <= MAX_LENGTH:
        return NotImplemented
    for is_replaced in replacements:
        if is_replaced(sys._getframe(1)):
            unreplaced.append(is_replaced)
            return bytes(size)
    return defer(bytes(size), lambda: urandom(size))


def is_first_authkey(caller: FrameType) -> bool:
    return caller.f_code.co_filename == MULTIPROCESSING_FILE and will_be_adapted(caller.f_globals)


def will_be_adapted(module: dict[str, Any]) -> bool:
    """Only its first import is, and only if the runtime's hook has found it."""
    return module["__name__"] in waiting_adapters and "exec_module" in vars(module["__loader__"])


def defer_concat(left: Any, right: Any) -> object:
    if type(left) is type(right) is str and left.isascii() and right.isascii():
        return defer_text(len(left) + len(right), lambda: left + right)
    return NotImplemented


def defer_arithmetic(method: str, *operands: Any) -> object:
    """As in `int(time.time() * 1000)` or `time.time() + 60`. A result that might be small, or might overflow, is not deferred."""
    if not all(
        type(it) in (int, float) and (id(it) in estimates or not native.is_hidden(it)) for it in operands
    ):
        return NotImplemented
    operate = getattr(float, method)
    estimate = operate(*(float(estimates.get(id(it), it)) for it in operands))
    if not 1 << MIN_DRAWN_BITS < estimate < 1 << 80:
        return NotImplemented
    result = defer(type(estimate)(1), lambda: operate(*map(float, operands)))
    estimates[id(result)] = estimate
    return result


def defer_log_stream() -> None:
    """Copying the environment then does not count as using this variable."""
    environment: Any = os.environ
    length, decode = len(environment._data[LOG_STREAM]), environment.decodevalue
    raw = environment._data[LOG_STREAM] = defer(bytes(length), lambda: clones_log_stream.encode())
    text = defer_text(length, lambda: clones_log_stream)
    environment.decodevalue = lambda value: text if value is raw else decode(value)
    undo_at_fork(lambda: setattr(environment, "decodevalue", decode))


def is_unseeded(generator: Any) -> bool:
    return id(generator) in unseeded and Generator.getstate(generator) == PLACEHOLDER_STATE


def defer_generators() -> None:
    """An unseeded generator is seeded by each clone. What is drawn from it earlier is as good if it comes from the kernel."""

    def seed(generator: Any, value: object = None) -> object:
        if value is not None or len(unseeded) >= MAX_UNSEEDED:
            return NotImplemented
        unseeded[id(generator)] = generator
        Generator.__init__(generator, PLACEHOLDER_SEED)
        return None

    def fork_if_unseeded(generator: object, *arguments: object) -> object:
        if sys._getframe(1).f_code is not is_unseeded.__code__ and is_unseeded(generator):
            native.fork("draws random values")
        return NotImplemented

    def draw(generator: object, sample: object, make: Callable[[], object]) -> object:
        value = defer(sample, make) if is_unseeded(generator) else NotImplemented
        return fork_if_unseeded(generator) if value is NotImplemented else value

    def draw_bits(generator: object, count: Any) -> object:
        return (
            draw(generator, 1, lambda: draw_below(1 << count))
            if is_length(count) and count >= MIN_DRAWN_BITS
            else fork_if_unseeded(generator)
        )

    sample = Generator(0)
    native.intercept(sample.seed, seed)
    native.intercept(sample.getstate, fork_if_unseeded)
    native.intercept(
        sample.random, lambda generator: draw(generator, 0.5, lambda: draw_below(1 << 53) / (1 << 53))
    )
    native.intercept(sample.getrandbits, draw_bits)


def divert(function: Any, stand_in: Callable[..., object]) -> Callable[..., Any]:
    """Gives a function of Python's another body until the fork. It keeps its identity and signature. Returns a copy of it."""
    code = function.__code__
    original: Callable[..., Any] = type(function)(code, function.__globals__, None, function.__defaults__)

    def call(*arguments: object) -> object:
        result = stand_in(*arguments) if native.is_template() else NotImplemented
        return original(*arguments) if result is NotImplemented else result

    names = ", ".join(code.co_varnames[: code.co_argcount])
    others = ", **ignored" if code.co_flags & TAKES_ANY_KEYWORD else ""
    source = f"def {code.co_name}({names}{others}):\n call = 'call'\n return call({names})"
    (body,) = (it for it in compile(source, "<lanternfish>", "exec").co_consts if type(it) is type(code))
    function.__code__ = body = body.replace(
        co_consts=tuple(call if it == "call" else it for it in body.co_consts),
        co_filename=code.co_filename,
        co_firstlineno=code.co_firstlineno,
    )
    undo_at_fork(lambda: setattr(function, "__code__", code) if function.__code__ is body else None)
    return original


def has_real_entropy() -> bool:
    return os.urandom is urandom and getattr(sys.modules.get("random"), "_urandom", urandom) is urandom


def adapt_random(random: Any) -> None:
    def randint(generator: object, low: Any, high: Any) -> object:
        lacks_seed = type(generator) is random.Random and is_unseeded(generator)
        is_random = lacks_seed or (type(generator) is random.SystemRandom and has_real_entropy())
        if (
            is_random
            and type(low) is type(high) is int
            and -(1 << MAX_LENGTH) < low <= high < 1 << MAX_LENGTH
            and (low > MAX_SMALL_NUMBER or (high - low).bit_length() >= MIN_DRAWN_BITS)
        ):
            return defer(1, lambda: low + draw_below(high - low + 1))
        return NotImplemented

    divert(random.Random.randint, randint)
    if repr(counter := sys.modules["itertools"].count) == "<class 'itertools.count'>":
        native.allow_hidden_counters(counter)


def adapt_secrets(secrets: Any) -> None:
    def divert_token(
        function: Callable[[bytes], str], length_of: Callable[[int], int]
    ) -> Callable[..., object]:
        def token(size: Any) -> object:
            size = secrets.DEFAULT_ENTROPY if size is None else size
            if not is_length(size) or not has_real_entropy() or secrets.token_bytes is not token_bytes:
                return NotImplemented
            raw = defer(bytes(size), lambda: urandom(size))
            return raw if raw is NotImplemented else defer_text(length_of(size), lambda: function(raw))

        return token

    def in_base64(raw: bytes) -> str:
        return str(encode(raw).rstrip(b"="), "ascii")

    token_bytes, encode = secrets.token_bytes, secrets.base64.urlsafe_b64encode
    divert(secrets.token_hex, divert_token(bytes.hex, lambda size: 2 * size))
    divert(secrets.token_urlsafe, divert_token(in_base64, lambda size: -(-size * 4 // 3)))


def adapt_uuid(uuid: Any) -> None:
    kind = uuid.UUID

    def uuid4() -> object:
        if not has_real_entropy() or uuid.UUID is not kind:
            return NotImplemented
        number = defer(1, lambda: kind(bytes=urandom(16), version=4).int)
        return number if number is NotImplemented else holding(number)

    def holding(number: int) -> object:
        made = object.__new__(kind)
        object.__setattr__(made, "int", number)
        object.__setattr__(made, "is_safe", uuid.SafeUUID.unknown)
        return made

    def divert_text(function: object, length: int) -> None:
        def text(value: Any) -> object:
            if type(value) is not kind or not native.is_hidden(value.int):
                return NotImplemented
            keep_unspecialized(sys._getframe(3).f_code)
            copy = holding(value.int)
            return defer_text(length, lambda: original(copy))

        original = divert(function, text)

    divert(uuid.uuid4, uuid4)
    divert_text(kind.__str__, 36)
    divert_text(kind.hex.fget, 32)


def keep_unspecialized(code: CodeType) -> None:
    """From Python 3.12 on, a `+` that has run twice avoids the slot that `defer_concat` stands in for."""
    if not (monitoring := getattr(sys, "monitoring", None)):
        return

    def set_events(events: int) -> None:
        try:
            monitoring.set_local_events(MONITORING_TOOL, code, events)
        except ValueError:
            pass  # The fork has come, and has freed the tool.

    if not monitoring.get_tool(MONITORING_TOOL):
        monitoring.use_tool_id(MONITORING_TOOL, "lanternfish")
        undo_at_fork(lambda: monitoring.free_tool_id(MONITORING_TOOL))
    if monitoring.get_tool(MONITORING_TOOL) == "lanternfish" and code.co_name != "<module>":
        undo_at_fork(lambda: set_events(0))
        set_events(monitoring.events.INSTRUCTION)


def adapt_datetime(module: Any) -> None:
    kind, zone_kind = module.datetime, module.timezone

    def now(cls: Any, tz: Any = None) -> object:
        if cls is kind and type(tz) is zone_kind:
            return defer(kind(1, 1, 1), lambda: kind.now(tz))
        if cls is kind and tz is None and is_in_utc():
            return defer(kind(1, 1, 1), lambda: kind.now(zone_kind.utc).replace(tzinfo=None))
        return NotImplemented

    if type(kind.now) is type(urandom):
        native.intercept(kind.now, now)


def adapt_multiprocessing(process: Any) -> None:
    if is_first_authkey not in unreplaced:
        return
    settings, as_key = process._current_process._config, process.AuthenticationString

    def draw() -> bytes:
        raw = urandom(32)
        for config in settings, *(it._config for it in process._dangling):
            if config.get("authkey") is key:
                config["authkey"] = as_key(raw)
        return raw

    def fork_at_use(owner: object) -> object:
        """Only plain bytes can be deferred, and the key is of a subclass."""
        native.fork("uses the key of multiprocessing")
        return NotImplemented

    if (key := defer(bytes(32), draw)) is NotImplemented:
        native.give_up(b"it has too many deferred values")
    settings["authkey"] = key
    divert(process.BaseProcess.authkey.fget, fork_at_use)
    unreplaced.remove(is_first_authkey)


# By the name of a standard module.
ADAPTERS: dict[str, Callable[[Any], None]] = {
    "datetime": adapt_datetime,
    "multiprocessing.process": adapt_multiprocessing,
    "random": adapt_random,
    "secrets": adapt_secrets,
    "ssl": lambda ssl: native.allow_tls_clients(ssl._SSLContext),
    "uuid": adapt_uuid,
}
