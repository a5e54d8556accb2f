"""What handlers print, through CloudWatch Logs' clients, past a quota, and through failures."""

import base64
import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually, refused, scenes, zip_of
from harness.events import json_lines

GROUP = {"logGroupName": "/aws/lambda/sample"}


def printed(tenant):
    return [line["message"] for line in json_lines(tenant, "logs", "sample")]


def events(tenant, **wanted):
    pages = tenant.connect("logs").get_paginator("filter_log_events").paginate(**GROUP, **wanted)
    return [event for page in pages for event in page["events"]]


def log_of(tenant, answer):
    """The messages of one request, as CloudWatch's clients see them, once its report has arrived."""

    def complete():
        messages = [event["message"] for event in events(tenant, logStreamNames=[answer.request_id])]
        return any(re.search("^REPORT|platform.report", message) for message in messages) and messages

    return eventually(complete)


def figures(report):
    return dict(field.split(": ") for field in report.removeprefix("REPORT ").strip().split("\t"))


def test_every_run_has_a_start_an_end_and_a_report(tenant, runtime):
    tenant.deploy(runtime=runtime, MemorySize=256)
    cold = tenant.invoke(event={"print": "hello", "sleep_ms": 50}, LogType="Tail")
    silent = tenant.invoke()

    start, hello, end, report = log_of(tenant, cold)
    assert start == f"START RequestId: {cold.request_id} Version: $LATEST"
    assert hello.endswith("hello") and end == f"END RequestId: {cold.request_id}"
    assert list(reported := figures(report))[:3] == ["RequestId", "Duration", "Billed Duration"]
    numbers = {name: float(value.split()[0]) for name, value in reported.items() if name != "RequestId"}
    assert 50 <= numbers["Duration"] < numbers["Billed Duration"] and numbers["Init Duration"] > 0
    assert 0 < numbers["Max Memory Used"] < numbers["Memory Size"] == 256
    assert base64.b64decode(cold.response["LogResult"]).decode().splitlines() == [start, hello, end, report]

    assert [line.split()[0] for line in log_of(tenant, silent)] == ["START", "END", "REPORT"]
    assert printed(tenant) == ["hello"]
    assert len(json_lines(tenant, "logs", "sample", "--reports")) == 7


def test_memory_that_a_run_used_and_freed_is_in_its_report(tenant):
    code = zip_of({"index.py": "def handler(megabytes, _): print(len(b'x' * (megabytes << 20)))"})
    tenant.deploy(code=code, MemorySize=256)

    reports = [log_of(tenant, tenant.invoke(event=megabytes))[-1] for megabytes in (1, 150)]

    small, large = (int(figures(report)["Max Memory Used"].removesuffix(" MB")) for report in reports)
    assert small < 50 and 150 < large < 200


@pytest.mark.parametrize(
    ("event", "line", "status"),
    [
        ({"sleep_ms": 60_000}, "Task timed out after 3.00 seconds", "Status: timeout"),
        ({"hoard": True}, "(the limit is 128 MB)", "Status: error\tError Type: Runtime.OutOfMemory"),
        ({"exit": 7}, "exit status 7", "Status: error\tError Type: Runtime.ExitError"),
    ],
)
def test_a_run_that_dies_leaves_a_line_and_a_status(tenant, event, line, status):
    tenant.deploy(Timeout=3 if "sleep_ms" in event else 30)

    for scene in scenes(tenant.cluster):
        eventually(lambda: "FunctionError" not in tenant.invoke().response)
        answer = scene.watch(tenant.invoke, event=event)

    _, explanation, _, report = log_of(tenant, answer)

    assert explanation.endswith(line) and report.endswith(status)
    assert printed(tenant)[-1] == explanation


def test_what_init_prints_is_filed_under_the_request_that_caused_it(tenant):
    tenant.deploy(code=zip_of({"index.py": "import os; print('loading', flush=True); os._exit(3)"}))

    answer = tenant.invoke()

    assert answer.error["errorMessage"].startswith(f"RequestId: {answer.request_id} Error: Runtime exited")
    assert "LogResult" not in answer.response
    loading, explanation, init_report, *_, report = sorted(
        log_of(tenant, answer), key=lambda line: "RequestId" in line
    )
    assert loading == "loading" and explanation.endswith("exit status 3")
    assert re.fullmatch(r"INIT_REPORT Init Duration: .*\tPhase: init\tStatus: error\t.*", init_report)
    assert report.endswith("Error Type: Runtime.ExitError")


def test_an_invoke_that_times_out_during_init_says_so(cluster):
    for scene in scenes(cluster):
        tenant = cluster.new_tenant()
        tenant.deploy(Timeout=2, Environment={"Variables": {"INIT": "hang"}})
        answer = scene.watch(tenant.invoke)

    *_, explanation, _, report = sorted(log_of(tenant, answer), key=lambda line: "START" not in line)

    assert "still initializing" in explanation and report.endswith("Status: timeout")


LOGGERS = {
    "python3.11": {
        "index.py": """import logging
def handler(event, context):
    logging.debug("hidden")
    logging.error("two\\nlines", extra={"seats": 2})
    raise ValueError("sold out")"""
    },
    "nodejs20.x": {
        "index.js": """exports.handler = async () => {
    if (process.env.AWS_LAMBDA_LOG_LEVEL) console.debug("hidden");
    console.error("two\\nlines");
    throw new RangeError("sold out");
}"""
    },
}


@pytest.mark.parametrize("runtime", LOGGERS)
def test_a_record_has_its_level_and_request_and_is_kept_whole(tenant, runtime):
    tenant.deploy(runtime=runtime, code=zip_of(LOGGERS[runtime]))
    answer = tenant.invoke()

    _, record, error, _, _ = log_of(tenant, answer)

    time_and_id = rf"20\S+Z\t{answer.request_id}"
    prefix = rf"\[ERROR\]\t{time_and_id}" if "python" in runtime else rf"{time_and_id}\tERROR"
    assert re.fullmatch(rf"{prefix}\ttwo\nlines", record)
    assert (
        "sold out\n" if "python" in runtime else '"errorMessage":"sold out"'
    ) in error and "index." in error
    assert len(json_lines(tenant, "logs", "sample", "--filter", "ERROR")) == 2


@pytest.mark.parametrize("runtime", LOGGERS)
def test_the_json_format_covers_the_platform_and_the_handler(tenant, runtime):
    created = tenant.deploy(
        runtime=runtime, code=zip_of(LOGGERS[runtime]), LoggingConfig={"LogFormat": "JSON"}
    )
    assert created["LoggingConfig"]["ApplicationLogLevel"] == "INFO"
    answer = tenant.invoke()

    start, record, error, report = map(json.loads, log_of(tenant, answer))

    assert (start["type"], start["record"]["requestId"]) == ("platform.start", answer.request_id)
    assert (record["level"], record["requestId"], record["message"]) == (
        "ERROR",
        answer.request_id,
        "two\nlines",
    )
    assert record.get("seats") == (2 if "python" in runtime else None)
    assert error.get("message", error)["errorMessage"] == "sold out"
    assert report["record"]["status"] == "error" and report["record"]["metrics"]["memorySizeMB"] == 128
    [found] = events(tenant, filterPattern='{ $.type = "platform.*" && $.record.metrics.durationMs > 0 }')
    assert json.loads(found["message"]) == report


LARGE_RECORDS = {
    "python3.13": {
        "index.py": """import json, logging
def handler(size, context):
    logging.error("x" * size)
    print(json.dumps({"level": "ERROR", "message": "x" * size}))"""
    },
    "nodejs22.x": {
        "index.js": """exports.handler = async (size) => {
    console.error("x".repeat(size));
    process.stdout.write(JSON.stringify({ level: "ERROR", message: "x".repeat(size) }) + "\\n");
};"""
    },
}


@pytest.mark.parametrize("runtime", LARGE_RECORDS)
def test_a_record_or_line_of_a_megabyte_is_one_event(tenant, runtime):
    tenant.deploy(runtime=runtime, code=zip_of(LARGE_RECORDS[runtime]), LoggingConfig={"LogFormat": "JSON"})

    for size in 100_000, 1_000_000:
        log_of(tenant, tenant.invoke(event=size))

    found = events(tenant, filterPattern='{ $.level = "ERROR" }')
    assert [len(json.loads(event["message"])["message"]) for event in found] == [100_000] * 2 + [
        1_000_000
    ] * 2


def test_a_line_that_outgrows_an_event_as_it_is_made_valid_text_loses_nothing(tenant):
    source = "import sys\nhandler = lambda *_: sys.stdout.buffer.write(b'\\xc0' * 900_000 + b'\\n')"
    tenant.deploy(code=zip_of({"index.py": source}))

    assert "".join(log_of(tenant, tenant.invoke())).count("\ufffd") == 900_000


def test_a_logging_config_is_checked_and_can_leave_out_the_reports_of_good_runs(tenant):
    with refused(400, "InvalidParameterValueException"):
        tenant.deploy(LoggingConfig={"LogFormat": "Text", "SystemLogLevel": "WARN"})
    with refused(400, "ValidationException"):
        tenant.deploy(LoggingConfig={"LogGroup": "no spaces"})
    tenant.deploy(LoggingConfig={"LogFormat": "JSON", "SystemLogLevel": "WARN"})

    tenant.invoke(event={"print": "fine"})
    log_of(tenant, tenant.invoke(event={"exit": 1}))

    fine, _, report = (event["message"] for event in events(tenant))
    assert fine == "fine" and json.loads(report)["record"]["errorType"] == "Runtime.ExitError"


def test_each_sandbox_has_a_stream_that_can_be_listed_and_read_from_either_end(tenant):
    source = "import os\ndef handler(n, context):\n print(n)\n return context.log_stream_name if n else os._exit(1)"
    tenant.deploy(code=zip_of({"index.py": source}))
    tenant.deploy("other")
    logs = tenant.connect("logs")
    first = tenant.invoke(event=1).result
    log_of(tenant, tenant.invoke(event=0))
    second = (last := tenant.invoke(event=2)).result
    log_of(tenant, last)

    groups = logs.get_paginator("describe_log_groups").paginate(limit=1).search("logGroups[].logGroupName")
    assert list(groups) == ["/aws/lambda/other", "/aws/lambda/sample"]
    newest_first = {"orderBy": "LastEventTime", "descending": True, "limit": 1}
    streams = logs.get_paginator("describe_log_streams").paginate(**GROUP, **newest_first)
    assert list(streams.search("logStreams[].logStreamName")) == [second, first]
    assert re.fullmatch(r"\d{4}/\d\d/\d\d/\[\$LATEST\][0-9a-f]{32}", first)

    def get(**wanted):
        page = logs.get_log_events(**GROUP, logStreamName=second, limit=3, **wanted)
        return [event["message"].split()[0] for event in page["events"]], page

    words, page = get()
    assert words == ["2", "END", "REPORT"]
    assert get(nextToken=page["nextBackwardToken"])[0] == ["START"]
    words, end = get(nextToken=page["nextForwardToken"])
    assert (words, end["nextForwardToken"]) == ([], page["nextForwardToken"])
    assert get(startFromHead=True)[0] == ["START", "2", "END"]
    with refused(400, "UnsupportedOperationException"):
        logs.associate_kms_key(**GROUP, kmsKeyId="key")


def test_the_reports_of_a_busy_silent_function_are_either_kept_or_counted(tenant):
    tenant.deploy()
    with ThreadPoolExecutor(2) as pool:
        assert all(pool.map(lambda _: tenant.invoke().result, range(2500)))

    def accounted_for():
        counted = sum(int(event["message"].split()[1]) for event in events(tenant, filterPattern="succeeded"))
        return len(events(tenant, filterPattern="REPORT")) + counted == 2500

    eventually(accounted_for)
    assert printed(tenant) == []


def test_filter_log_events_finds_lines_by_time_request_and_pattern(tenant):
    tenant.deploy()
    logs = tenant.connect("logs")

    def find(**wanted):
        pages = logs.get_paginator("filter_log_events").paginate(**GROUP, **wanted)
        return [event for page in pages for event in page["events"] if event["message"].startswith("seat")]

    tenant.invoke(event={"print": "seat 1 held"})
    [held] = eventually(find)
    second = tenant.invoke(event={"print": "seat 2 sold"})
    [sold] = eventually(lambda: find(filterPattern="seat -held"))

    assert find(limit=1) == [held, sold]
    assert find(startTime=sold["timestamp"]) == find(logStreamNames=[second.request_id]) == [sold]
    assert find(endTime=held["timestamp"]) == [held]
    assert find(startTime=2**62) == []
    assert (
        "seat 2 sold" in tenant.aws("logs", "filter-log-events", "--log-group-name", *GROUP.values()).stdout
    )
    with refused(400, "InvalidParameterException"):
        find(filterPattern="[seat, number = 1]")
    with refused(404, "ResourceNotFoundException"):
        tenant.cluster.new_tenant().connect("logs").filter_log_events(**GROUP)
