"""Notes which code draws random values during a template's init, because every clone would inherit what that code keeps.

Any draw prevents cloning, unless it is one of `HARMLESS_DRAWS` or the tenant has accepted it. So does a reading of
the clock, which may have become a seed.
"""

import _random
import gc
import os
import sys
import time
from _weakref import ref

import _lanternfish_template as native

SETTING = "LANTERNFISH_ACCEPTED_DRAWS"
# By module, the lines whose value need not differ between sandboxes. A test runs a pinned release of each.
HARMLESS_DRAWS = {
    # The ID and the idempotency token of one request.
    "botocore.endpoint": [b"retries_context['invocation-id'] = str(uuid.uuid4())"],
    "botocore.handlers": [b"params[name] = str(uuid.uuid4())"],
    # A key in the process's own dictionaries. FastAPI makes some as it is imported.
    "opentelemetry.context": [b'return keyname + "-" + str(uuid4())'],
    # The first ID of a link in a terminal. httpx imports this if it is installed.
    "rich.style": [b"_id_generator = count(getrandbits(24))"],
}
# The same for lines that read the clock, and use it only as a time.
HARMLESS_READINGS = {
    "aws_xray_sdk.core.sampling.local.reservoir": [b"self.this_sec = int(time.time())"],
    "botocore.compat": [b"datetime_now = datetime.datetime.now(datetime.timezone.utc)"],
    "dateutil.parser._parser": [b"self._year = time.localtime().tm_year"],
    "httpcore._async.http11": [b"now = time.monotonic()"],
    "httpcore._sync.http11": [b"now = time.monotonic()"],
    "httpx._client": [b"start = time.perf_counter()", b"elapsed = time.perf_counter() - self._start"],
    "loguru._datetime": [b"now = datetime_.now()"],
    "requests.sessions": [b"start = preferred_clock()", b"elapsed = preferred_clock() - start"],
    "urllib3.connection": [b"is_time_off = datetime.date.today() < RECENT_DATE"],
    "urllib3.util.timeout": [b"self._start_connect = time.monotonic()"],
}
# By the prefix of the names that the tenant may accept. Accepting a name without a prefix accepts all three.
REASONS = {
    "": "it drew random values during init ({}). Draw them",
    "clock:": "it read the clock during init ({}), which may have seeded a generator. Read it",
    "unseen:": "it ran code during init that can draw random values unseen ({}). Run it",
}
OPENSSL_FAMILIES = ("RAND_", "BN_", "DH_", "DSA_", "EC_", "EVP_", "RSA_")
C_SOURCES = ("getrandom", "getentropy", "clock", "clock_gettime", "gettimeofday", "time", "timespec_get")
# These read the clock unless they are given a time, as the argument with this index.
TIME_ARGUMENTS = {"asctime": 0, "ctime": 0, "gmtime": 0, "localtime": 0, "strftime": 1}
# Where a file's status, taken as a tuple, has its times.
TIME_INDEXES = {7, 8, 9}
LOG_STREAM = "AWS_LAMBDA_LOG_STREAM_NAME"
STANDARD_FOLDER = os.path.dirname(os.__file__) + "/"
OWN_FOLDER = os.path.dirname(__file__) + "/"
MAX_NAMES = 4

# `(module, file, line)` of each draw. It is None except between `record` and `finish`.
draws = None
# The same of each reading of a clock, of a priming call's ID, and of the log stream's name.
readings, id_readings, stream_readings = set(), set(), set()
# `(class, name, what it had under that name)` of each attribute that is watched.
watched_attributes = []
# Weak references to the instances of `random.Random` that were given no seed. Each clone seeds them again.
unseeded = []
# By the key that `multiprocessing` drew as it was imported, whether it has been read. If not, each clone replaces it.
drawn_authkeys = {}
NativeRandom = _random.Random


def record():
    """This must come before `random` is imported, which takes its base class and `urandom` as it loads."""
    global draws
    draws = set()
    _random.Random, os.urandom = WatchedRandom, Watched(os.urandom)
    if hasattr(os, "getrandom"):
        os.getrandom = Watched(os.getrandom)
    sys.meta_path.insert(0, ImportWatcher)
    native.record_draws()
    watch_log_stream()
    if {"*", "clock:*"}.isdisjoint(accepted_names()):
        watch_clocks()
        watch_file_times()


def accepted_names():
    return os.environ.get(SETTING, "").replace(",", " ").split()


def watch_clocks():
    from _datetime import datetime
    from _frozen_importlib import BuiltinImporter, module_from_spec
    from _frozen_importlib_external import PathFinder

    # An import would find, or else hide, a module of the function's that has this name.
    spec = BuiltinImporter.find_spec("resource") or PathFinder.find_spec(
        "resource", [STANDARD_FOLDER + "lib-dynload"]
    )
    getrusage = module_from_spec(spec).getrusage

    def note_call(name, arguments):
        if name not in TIME_ARGUMENTS or arguments[TIME_ARGUMENTS[name] :] in ((), (None,)):
            note_reading(readings, sys._getframe().f_back)

    names = "time", "monotonic", "perf_counter", "clock_gettime", "process_time", "thread_time"
    names = *(name + unit for name in names for unit in ("", "_ns")), *TIME_ARGUMENTS
    clocks = *(getattr(time, name) for name in names), datetime.now, datetime.utcnow, os.times, getrusage
    native.watch_clocks((note_call, *clocks))


def watch_file_times():
    """Each sandbox has its own files in these folders, so their times are readings of the clock."""
    devices = {os.stat(folder).st_dev for folder in ("/tmp", "/proc")}

    def watch(name):
        def read(status):
            if status.st_dev in devices:
                frame = sys._getframe(1)
                # That is `os.path.getmtime` and its like.
                note_reading(
                    readings, frame.f_back if frame.f_globals.get("__name__") == "genericpath" else frame
                )
            return field.__get__(status)

        field = watch_attribute(os.stat_result, name, property(read))

    def read_by_index(status, key):
        value = tuple.__getitem__(status, key)
        indexes = range(len(status))[key]
        if status.st_dev in devices and not TIME_INDEXES.isdisjoint(
            indexes if type(key) is slice else [indexes]
        ):
            note_reading(readings, sys._getframe().f_back)
        return value

    def unpack(status):
        if status.st_dev in devices:
            note_reading(readings, sys._getframe().f_back)
        return tuple.__iter__(status)

    watch_attribute(os.stat_result, "__getitem__", read_by_index)
    watch_attribute(os.stat_result, "__iter__", unpack)
    for name in "st_atime", "st_ctime", "st_mtime", "st_atime_ns", "st_ctime_ns", "st_mtime_ns":
        watch(name)


def watch_log_stream():
    """Its name is random. Only code that names the variable counts, since a copy of the environment reads them all."""

    def read(environment, key):
        if type(key) is str and key == LOG_STREAM:
            frame = sys._getframe().f_back
            while frame and frame.f_globals.get("__name__") in ("os", "collections.abc", "_collections_abc"):
                frame = frame.f_back
            if frame and LOG_STREAM in frame.f_code.co_consts:
                note_reading(stream_readings, frame)
        return look_up(environment, key)

    look_up = watch_attribute(type(os.environ), "__getitem__", read)


def watch_context(context_class):
    """A priming call may keep its ID as a seed or as the sandbox's name, and its remaining time follows the clock."""

    def read(context, name):
        if name in ("aws_request_id", "__dict__"):
            note_reading(id_readings, sys._getframe().f_back)
        if name == "log_stream_name":
            note_reading(stream_readings, sys._getframe().f_back)
        return object.__getattribute__(context, name)

    def get_remaining_time_in_millis(context):
        note_reading(readings, sys._getframe().f_back)
        return remaining(context)

    watch_attribute(context_class, "__getattribute__", read)
    remaining = watch_attribute(context_class, "get_remaining_time_in_millis", get_remaining_time_in_millis)


def watch_attribute(owner, name, watched):
    original = vars(owner).get(name)
    watched_attributes.append((owner, name, original))
    setattr(owner, name, watched)
    return original


def note_reading(places, frame):
    # The standard library reads the clock for its locks, timers and logs, and keeps no seed.
    if frame and not is_standard(frame) and not str(frame.f_globals.get("__file__")).startswith(OWN_FOLDER):
        places.add(place_of(frame))


def review():
    """Stops recording, and returns the reasons why clones would share something random."""
    if draws is None:
        return []
    # By the name that the tenant may accept, where the draw was made.
    found = {prefix: {} for prefix in REASONS}
    for entry in native.native_draws().decode(errors="replace").split():
        prefix = next((prefix for prefix in REASONS if prefix and entry.startswith(prefix)), "")
        found[prefix][entry.removeprefix(prefix)] = entry.removeprefix(prefix)
    found[""] |= unrecognized(finish(), HARMLESS_DRAWS) | numpy_draws()
    found["clock:"] |= unrecognized(readings, HARMLESS_READINGS)
    for place in unrecognized(id_readings, {}).values():
        found[""]["request-id"] = f"the request's ID at {place}"
    for place in unrecognized(stream_readings, {}).values():
        found[""]["log-stream"] = f"the log stream's name at {place}"
    # It looks its functions up in the C library itself, where they are not watched.
    if "cffi" in sys.modules or has_generated_cffi_module():
        found["unseen:"]["cffi"] = "cffi"

    accepted, reasons, to_accept = accepted_names(), [], []
    for prefix, places in found.items():
        names = [
            name for name in sorted(places) if {"*", prefix + "*", name, prefix + name}.isdisjoint(accepted)
        ]
        if names := names[:MAX_NAMES]:
            reason = REASONS[prefix].format(", ".join(map(places.get, names)))
            reasons.append(reason + " in the handler or in an after-restore hook")
            to_accept += [prefix + name for name in names if name not in to_accept]
    if reasons:
        reasons[-1] += (
            f". Or, if all clones may share the result, add {','.join(to_accept)} to the variable {SETTING}"
        )
    return reasons


def has_generated_cffi_module():
    """One that cffi has compiled, as `cryptography` has, is linked as usual, and so is watched."""
    return "_cffi_backend" in sys.modules and any(
        type(module) is type(sys) and {"_cffi_backend", "ffi"} <= vars(module).keys()
        for module in list(sys.modules.values())
    )


def unrecognized(places, harmless):
    return {
        module.partition(".")[0]: f"{file.removeprefix('/var/task/')}:{line}"
        for module, file, line in sorted(places, reverse=True)
        if module not in harmless or source_line(file, line) not in harmless[module]
    }


def finish():
    """Clones get the native functions back, except in modules that imported them by name."""
    global draws
    found, draws = draws, None
    native.unwatch_clocks()
    for owner, name, original in watched_attributes:
        setattr(owner, name, original) if original else delattr(owner, name)
    del WatchedRandom.__init__
    del WatchedRandom.seed, WatchedRandom.setstate, WatchedRandom.random, WatchedRandom.getrandbits
    _random.Random = NativeRandom
    sys.meta_path[:] = [finder for finder in sys.meta_path if finder is not ImportWatcher]
    for module, name in ("os", "urandom"), ("os", "getrandom"), ("random", "_urandom"), ("ssl", "RAND_bytes"):
        if isinstance(watched := getattr(sys.modules.get(module), name, None), Watched):
            setattr(sys.modules[module], name, watched.function)
    for name in "random", "getrandbits":
        method = getattr(sys.modules.get("random"), name, None)
        if isinstance(generator := getattr(method, "__self__", None), WatchedRandom):
            setattr(sys.modules["random"], name, getattr(generator, name))
    return found


def source_line(file, line):
    try:
        with open(file, "rb") as source:
            return source.readlines()[line - 1].strip()
    except (OSError, IndexError):
        return None


def numpy_draws():
    """`numpy.random`'s functions have a name of their own, because they are reseeded, and so are safer to accept."""
    if not (numpy_random := sys.modules.get("numpy.random")):
        return {}
    found, unsafe = {}, {"numpy": "a generator of numpy's"}
    try:
        shared, kind = numpy_random.mtrand._rand._bit_generator, numpy_random.BitGenerator
        # It has no sequence once it has been given a seed.
        now, at_first = shared.state["state"], type(shared)(shared._seed_seq).state["state"]
        if now["pos"] != at_first["pos"] or (now["key"] != at_first["key"]).any():
            found["numpy.random"] = "numpy.random"
    except (AttributeError, KeyError):
        return unsafe
    has_others = any(issubclass(type(it), kind) and it is not shared for it in gc.get_objects())
    return found | unsafe if has_others else found


def reseed():
    """Called in each clone. OpenSSL and `tempfile` reseed themselves when they see that the pid has changed."""
    # `random` also reseeds its own generator after a fork.
    for reference in unseeded:
        if (generator := reference()) is not None:
            NativeRandom.seed(generator)
            generator.gauss_next = None
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed()
    if uuid := sys.modules.get("uuid"):
        # `uuid1` would otherwise keep the template's random node ID, and libuuid its clock sequence.
        uuid._node = uuid._generate_time_safe = None
    if drawn_authkeys and (module := sys.modules.get("multiprocessing.process")):
        renew_processes(module)


def renew_processes(module):
    """Only the process that made a `Process` may start it, and each has a copy of the key."""
    key = os.urandom(32)
    for process in module.current_process(), *module._dangling:
        if drawn_authkeys.get(process.authkey) is False:
            process.authkey = key
        process._parent_pid = process._parent_pid and os.getpid()


def watch_authkey(module: object) -> None:
    """A manager, for one, keeps a copy that could not be replaced. So reading the key counts as drawing it."""
    original = module.BaseProcess.authkey
    drawn_authkeys[module.current_process().authkey] = False

    def read(process: object) -> bytes:
        if (key := original.fget(process)) in drawn_authkeys:
            drawn_authkeys[key] = True
            note_draw()
        return key

    watch_attribute(module.BaseProcess, "authkey", original.getter(read))


def note_draw():
    """Blames the nearest caller outside the standard library, unless that library draws for itself."""
    if draws is None:
        return
    frame = sys._getframe(1)
    while frame.f_back and (frame.f_globals is globals() or is_standard(frame)):
        # The second is `tempfile`'s, which tries a folder with a file that it deletes at once.
        if frame.f_code.co_name in ("<module>", "_get_default_tempdir"):
            return
        if frame.f_code.co_name == "_call_with_frames_removed":
            # An extension module is being imported. It has no frames of its own.
            module = frame.f_locals["args"][0]
            name = str(getattr(module, "__name__", None) or getattr(module, "name", None))
            # That is the generator which `reseed` renews.
            return name == "numpy.random.mtrand" or draws.add((name, name, 1))
        frame = frame.f_back
    draws.add(place_of(frame))


def place_of(frame):
    return str(frame.f_globals.get("__name__")), frame.f_code.co_filename, frame.f_lineno or 0


def is_standard(frame):
    """A function's own module may have the name of a standard one."""
    file = frame.f_code.co_filename
    return file.startswith((STANDARD_FOLDER, "<frozen ")) and "/site-packages/" not in file


class Watched:
    """`secrets`, `uuid` and numpy's generators all draw from `os.urandom`. A function would become a method in a class."""

    def __init__(self, function):
        self.function, self.__name__ = function, function.__name__

    def __call__(self, *arguments, **keywords):
        note_draw()
        return self.function(*arguments, **keywords)


class ImportWatcher:
    """Watches two ways to OpenSSL's generator, and `multiprocessing`'s key.

    Importing `ssl` early would start OpenSSL before the function could configure it.
    """

    @classmethod
    def find_spec(cls, name, path, target=None):
        if name not in ("ssl", "ctypes", "multiprocessing.process"):
            return None
        specs = (other.find_spec(name, path) for other in sys.meta_path if other is not cls)
        if spec := next(filter(None, specs), None):
            execute = spec.loader.exec_module
            spec.loader.exec_module = lambda module: (execute(module), cls.watch(module))
        return spec

    @staticmethod
    def watch(module):
        if hasattr(module, "RAND_bytes"):
            module.RAND_bytes = Watched(module.RAND_bytes)
        elif hasattr(module, "AuthenticationString"):
            watch_authkey(module)
        elif hasattr(module, "CDLL"):
            look_up = module.CDLL.__getitem__

            def watched(library, name):
                # A function that is looked up in the C library itself bypasses the preloaded one.
                if str(name).startswith((*OPENSSL_FAMILIES, "arc4random")) or name in C_SOURCES:
                    note_draw()
                return look_up(library, name)

            module.CDLL.__getitem__ = watched


class WatchedRandom(NativeRandom):
    """The base of `random.Random`. A seed counts as a draw, because it may have come from the clock."""

    def __init__(self, seed=None):
        self.seed(seed)

    def seed(self, seed=None):
        if seed is None:
            unseeded.append(ref(self))
        else:
            self._note_seed()
        NativeRandom.seed(self, seed)

    def setstate(self, state):
        self._note_seed()
        NativeRandom.setstate(self, state)

    def _note_seed(self):
        unseeded[:] = [reference for reference in unseeded if reference() is not self]
        note_draw()

    def random(self):
        note_draw()
        return NativeRandom.random(self)

    def getrandbits(self, count):
        note_draw()
        return NativeRandom.getrandbits(self, count)
