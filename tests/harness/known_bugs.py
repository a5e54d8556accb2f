"""For tests of open bugs. Such a test says what should happen, and may fail only by its bug's own symptom.

    @known_bug("timeout_includes_cold_start")
    def test_a_cold_start_takes_none_of_a_handlers_time(tenant):
        ...
        answer = tenant.invoke()
        symptom("Sandbox.Timedout" in str(answer), answer)
        assert answer.result == 1

A failed set-up, a broken harness or any other wrong answer is then an ordinary failure. So is a test that passes, until its mark is removed.
"""

import pytest

from .support import ROOT


class KnownBug(Exception):
    """What only `symptom` raises. It is no AssertionError, so that no `assert` can pass for it."""


def known_bug(name, where=True):
    """The mark for journal/bugs/NAME.md. `where` is false on a machine that does not have the bug."""
    page = f"journal/bugs/{name}.md"
    assert (ROOT / page).exists(), f"{page} must describe the bug"
    return pytest.mark.xfail(where, strict=True, raises=KnownBug, reason=page)


def symptom(is_seen, evidence=""):
    """Ends the test if the bug has shown. `is_seen` names the wrong result itself, and not just the lack of the right one."""
    __tracebackhide__ = True
    if is_seen:
        raise KnownBug(evidence)
