"""A runtime that breaks its protocol fails its own invoke, and no other."""

import pytest
from harness import eventually

pytestmark = pytest.mark.xdist_group("hostile")


@pytest.mark.parametrize(
    "lie, error",
    [
        ("forged", "Runtime.InvalidResponse"),
        ("garbage", "Runtime.InvalidResponse"),
        ("ready again", "Runtime.InvalidResponse"),
        ("huge", "Function.ResponseSizeTooLarge"),
        ("half", "Runtime.InvalidResponse"),
        ("a start", "Runtime.ExitError"),
        ("an exit without a status", "Runtime.InvalidResponse"),
    ],
)
def test_a_false_reply_fails_its_own_invoke_and_no_other(lie, error, fresh):
    function = fresh()
    assert function.attack("lie", lie).error["errorType"] == error
    assert function.got("nothing") == "nothing"


def test_a_second_reply_does_not_answer_the_next_invoke(fresh):
    function = fresh()
    assert function.attack("lie", "doubled").result == "first"
    assert function.got("nothing") == "nothing"


def test_a_late_reply_does_not_answer_the_next_invoke(fresh):
    function = fresh()

    def replay():
        answer = function.attack("replay_last_reply")
        assert answer.payload != "stale"
        return "errorType" in answer.payload and answer

    assert eventually(replay).error["errorType"] == "Runtime.InvalidResponse"


@pytest.mark.parametrize(
    "abuse, status",
    [
        ("another request", 400),
        ("the last request", 400),
        ("next again", 403),
        ("late init error", 403),
        ("answer twice", 403),
        ("half a response", None),
        ("endless header", None),
    ],
)
def test_the_runtime_api_refuses(abuse, status, fresh):
    function = fresh(runtime="provided.al2023")

    def statuses(event):
        result = function.tenant.invoke(function.name, event).result
        assert result != 666
        return result

    statuses({})
    assert eventually(lambda: statuses({"abuse": abuse}))[0] == status
    statuses({})
