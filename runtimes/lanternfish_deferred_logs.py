"""Lets an exact template go on past the `logging` calls of its import, each of which reads the clock."""

from __future__ import annotations

import sys
from time import gmtime, strftime, time, time_ns

import _lanternfish_exact as native
from lanternfish_deferred import began, defer, defer_text, divert, pending, undated, unreplaced

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

SECONDS_LAYOUT = "%Y-%m-%dT%H:%M:%S"
# The template's lines bear this time, of the 1970s, and each clone puts its own in its place.
PLACEHOLDER_S = 10**8 + int(began * 1e6) % 10**8
PLACEHOLDER = strftime(SECONDS_LAYOUT, gmtime(PLACEHOLDER_S))
# Room for what is flushed before a line.
OUTPUT_MARGIN = 20 << 10


def adapt(logging: Any) -> None:
    defer_records(logging)
    defer_lines(logging, logging.root.handlers[-1])


def defer_records(logging: Any) -> None:
    """A record's times are deferred. Many records are made only to be dropped, and the next one then takes their values."""
    kind, start = logging.LogRecord, logging._startTime
    per_second = 1e9 if type(start) is int else 1
    latest: list[Any] = []
    counts_if_dropped: list[int] = []

    def count_references() -> list[int]:
        return [sys.getrefcount(hidden) for hidden in latest]

    def defer_times() -> list[Any]:
        if not (latest and pending[-1][0] is latest[-1] and count_references() == counts_if_dropped):
            latest[:] = (
                created := defer(0.5, time),
                defer(0.5, lambda: float(int(created % 1 * 1000))),
                defer(0.5, lambda: (created - start / per_second) * 1000),
            )
            counts_if_dropped[:] = count_references()
        return latest.copy()

    def make_record(record: Any, *arguments: object) -> object:
        has_real_clock = (
            logging.time.time,
            logging.time.time_ns,
        ) == (time, time_ns) and logging._startTime is start
        if type(record) is not kind or not has_real_clock:
            return NotImplemented
        times = defer_times()
        if any(it is NotImplemented for it in times):
            return NotImplemented
        undated.append(original.__code__)
        logging._startTime = 0
        try:
            original(record, *arguments)
        finally:
            logging._startTime = start
            undated.clear()
        record.created, record.msecs, record.relativeCreated = times
        return None

    original = divert(kind.__init__, make_record)


def defer_lines(logging: Any, own_handler: Any) -> None:
    """Only the runtime's own handler and formats are known to do nothing with the time but print it."""
    formatter, write = own_handler.formatter, own_handler.log_sink.log
    stamps: list[str] = []

    def setup() -> list[object]:
        methods = own_handler.format, formatter.format, formatter.formatTime, formatter.formatMessage
        layouts = formatter._style._fmt, formatter.datefmt, formatter.converter
        return [*methods, *layouts, own_handler.formatter, own_handler.log_sink.log]

    def stamp_lines() -> str:
        now = time()
        seconds = strftime(SECONDS_LAYOUT, gmtime(now))
        native.replace_output(f"{PLACEHOLDER}.000Z", f"{seconds}.{int(now % 1 * 1000):03}Z")
        native.replace_output(PLACEHOLDER, seconds)
        return seconds

    def try_to_hold(line: str) -> bool:
        unreplaced.append(try_to_hold)
        try:
            if can_hold := native.can_hold_output(4 * len(line) + OUTPUT_MARGIN):
                write(line)
        finally:
            unreplaced.remove(try_to_hold)
        return bool(can_hold)

    def emit(handler: Any, record: Any) -> object:
        if handler is not own_handler or not native.is_hidden(record.created) or setup() != usual_setup:
            return NotImplemented
        if not stamps:
            stamps.append(defer_text(len(PLACEHOLDER), stamp_lines))
        if stamps[0] is NotImplemented:
            return NotImplemented
        times, record.created, record.msecs = (record.created, record.msecs), PLACEHOLDER_S, 0
        try:
            line = handler.format(record)
            if not try_to_hold(line):
                native.fork("prints a lot")
                write(line.replace(PLACEHOLDER, stamps[0]))
        except RecursionError:
            raise
        except Exception:
            handler.handleError(record)
        finally:
            record.created, record.msecs = times
            if "asctime" in vars(record):
                record.asctime = stamps[0]
        return None

    usual_setup = setup()
    divert(type(own_handler).emit, emit)
