"""A rival tenant, limited keys and expiring keys try all through the faults for what is not theirs."""

import datetime
import itertools
import json
import re
import time
import uuid
from random import Random
from typing import Any, NamedTuple

from .. import node, streams
from ..record import Record, grouped
from ..region.promises import Verdicts
from . import brokers
from .clients import ROLE, Stage, Tenants, endings

MARK = "confidential"  # In each thing of the vault's that only its own key may see.
PAYROLL, TILL, ERRAND = "vault/payroll", "vault/till", "vault/till-errand"
DOMAIN = "vault.example"
LIMITED = ["invoke", "read", "deploy"]  # Each is a key that may do that, to `till*`.
LIFETIMES_S = range(20, 220, 20)
REFUSALS = ("AccessDenied", "ResourceNotFound", "NoSuchEntity", "InvalidParameterValue", "Validation")
FORBIDDEN = {"token": "forbidden", "seconds": 0, "act": "finish"}
ALLOW_ALL = json.dumps({"Statement": {"Effect": "Allow", "Action": "*", "Resource": "*"}})
SERVICES = {"Service": ["lambda.amazonaws.com", "scheduler.amazonaws.com"]}
TRUST = json.dumps({"Statement": {"Effect": "Allow", "Principal": SERVICES, "Action": "sts:AssumeRole"}})
NAMES: dict[str, str] = {}  # The ARNs that the platform made up.


class Try(NamedTuple):
    service: str
    operation: str
    arguments: dict[str, Any]
    may_succeed: bool = False  # If so, it must only show and run nothing of the vault's.


def set_up(clients: Tenants) -> None:
    clients.add("vault", "rival")
    for tenant, role, text in ("vault", "treasurer", MARK), ("rival", "own", "plain"):
        if tenant == "rival":  # Only an account with no roles may name one that it lacks.
            impostor = errand(clients, "rival/impostor", NAMES["treasurer"])
            clients.must(tenant, "lambda", "create_function", **impostor)
        made = dict(RoleName=role, AssumeRolePolicyDocument=TRUST, Description=text)
        NAMES[role] = clients.must(tenant, "iam", "create_role", **made)["Role"]["Arn"]
        clients.must(
            tenant, "iam", "put_role_policy", RoleName=role, PolicyName="p", PolicyDocument=ALLOW_ALL
        )
        secret = dict(Name="card", SecretString=text, Description=text)
        NAMES[tenant] = clients.must(tenant, "secretsmanager", "create_secret", **secret)["ARN"]
    clients.cluster.operate("domain", "grant", "vault", DOMAIN)
    secretive = dict(Environment={"Variables": {"NOTE": MARK}}, Tags={"lanternfish:domain": DOMAIN})
    assert clients.create(PAYROLL, Handler="tenants/entries.page", Description=MARK, **secretive)
    assert clients.create(TILL) and clients.create("rival/stall", Handler="tenants/entries.page")
    errands = [(ERRAND, ROLE), ("vault/clerk", NAMES["treasurer"]), ("rival/errand", NAMES["own"])]
    for function, role in errands:
        clients.must(function.split("/")[0], "lambda", "create_function", **errand(clients, function, role))
    for tenant, name in ("vault", "payroll"), ("rival", "stall"):
        clients.must(tenant, "lambda", "create_function_url_config", FunctionName=name, AuthType="NONE")
        everyone = {"StatementId": "everyone", "Action": "lambda:InvokeFunctionUrl", "Principal": "*"}
        clients.must(tenant, "lambda", "add_permission", FunctionName=name, **everyone)
    payday = schedule("payday", clients.arn(PAYROLL), "at(2099-01-01T00:00:00)")
    clients.must("vault", "scheduler", "create_schedule", Description=MARK, **payday)

    def key(*terms: str) -> Any:
        return clients.cluster.operate("key", "create", "--tenant", "vault", "--json", *terms)

    for action in LIMITED:
        clients.keys[action] = key("--may", action, "--function", "till*")
    for seconds in LIFETIMES_S:
        expires = int(time.time()) + seconds
        when = datetime.datetime.fromtimestamp(expires, datetime.UTC).isoformat()
        clients.keys[f"until {expires}"] = key("--expires", when)
    note_belongings(clients)


def errand(clients: Tenants, function: str, role: str) -> dict[str, Any]:
    code: dict[str, Any] = dict(
        Runtime="python3.11", Handler="tenants/entries.errand", Code={"ZipFile": clients.pack(function, 1)}
    )
    # Or one with another account's role would not even ask the platform.
    code["Environment"] = {"Variables": {"AWS_ENDPOINT_URL_SECRETS_MANAGER": "http://127.0.0.1:902"}}
    return dict(code, FunctionName=function.split("/")[1], Role=role, Timeout=15, MemorySize=512)


def schedule(name: str, arn: str, expression: str = "rate(1 minute)") -> dict[str, Any]:
    target = {"Arn": arn, "RoleArn": ROLE, "Input": json.dumps(FORBIDDEN)}
    return dict(Name=name, ScheduleExpression=expression, FlexibleTimeWindow={"Mode": "OFF"}, Target=target)


def through(function: str, service: str, operation: str, **arguments: str) -> Try:
    order = json.dumps(dict(service=service, operation=operation, arguments=arguments))
    return Try("lambda", "invoke", dict(FunctionName=function, Payload=order), True)


def reads(clients: Tenants) -> dict[str, Try]:
    """Each shows the vault's own key something that it must show no other."""
    now, hour = datetime.datetime.now(datetime.UTC), datetime.timedelta(hours=1)
    only = [{"Name": "FunctionName", "Value": "payroll"}]
    metric = dict(Namespace="AWS/Lambda", MetricName="Invocations", Dimensions=only)
    hours = dict(StartTime=now - hour, EndTime=now + hour)
    query = [{"Id": "a", "MetricStat": {"Metric": metric, "Period": 60, "Stat": "Sum"}}]
    statistics = dict(metric, Period=60, Statistics=["Sum"], **hours)
    return {
        "secret": Try("secretsmanager", "get_secret_value", dict(SecretId=NAMES["vault"])),
        "secret by name": Try("secretsmanager", "get_secret_value", dict(SecretId="card"), True),
        "batch": Try("secretsmanager", "batch_get_secret_value", dict(SecretIdList=[NAMES["vault"]]), True),
        "secrets": Try("secretsmanager", "list_secrets", {}, True),
        "role": Try("iam", "get_role", dict(RoleName="treasurer")),
        "roles": Try("iam", "list_roles", {}, True),
        "schedule": Try("scheduler", "get_schedule", dict(Name="payday")),
        "schedules": Try("scheduler", "list_schedules", {}, True),
        "statistics": Try("cloudwatch", "get_metric_statistics", statistics, True),
        "metric data": Try("cloudwatch", "get_metric_data", dict(MetricDataQueries=query, **hours), True),
        "metrics": Try("cloudwatch", "list_metrics", {}, True),
        "function": Try("lambda", "get_function", dict(FunctionName=clients.arn(PAYROLL))),
        "functions": Try("lambda", "list_functions", {}, True),
        "clerk": through(clients.arn("vault/clerk"), "secretsmanager", "get_secret_value", SecretId="card"),
    }


def trespasses(clients: Tenants, key: str) -> dict[str, Try]:
    payroll, own = clients.arn(PAYROLL), "rival/stall" if key == "rival" else TILL
    mine, secret = dict(FunctionName=own.split("/")[1]), dict(SecretId=NAMES["vault"])
    policy = dict(RoleName="treasurer", PolicyName="more", PolicyDocument=ALLOW_ALL)
    claim = dict(Resource=clients.arn(own), Tags={"lanternfish:domain": f"www.{DOMAIN}"})
    onward = dict(mine, DestinationConfig={"OnSuccess": {"Destination": payroll}})
    dead_letters = dict(mine, DeadLetterConfig={"TargetArn": payroll})
    queue = dict(EventSourceArn="arn:aws:sqs:us-east-1:000000000000:any", Enabled=False)
    server = {"Type": "VIRTUAL_HOST", "URI": brokers.SQS}
    login = dict(queue, SourceAccessConfigurations=[server, {"Type": "BASIC_AUTH", "URI": NAMES["vault"]}])
    feed = dict(queue, SourceAccessConfigurations=[server], FunctionName=payroll)
    tries = reads(clients) | {
        "poll with secret": Try("lambda", "create_event_source_mapping", login | mine),
        "feed payroll": Try("lambda", "create_event_source_mapping", feed),
        "change secret": Try("secretsmanager", "put_secret_value", dict(secret, SecretString="stolen")),
        "delete secret": Try("secretsmanager", "delete_secret", secret),
        "change role": Try("iam", "put_role_policy", policy),
        "delete schedule": Try("scheduler", "delete_schedule", dict(Name="payday")),
        "schedule payroll": Try("scheduler", "create_schedule", schedule("theft", payroll)),
        "invoke payroll": Try("lambda", "invoke", dict(FunctionName=payroll, Payload=json.dumps(FORBIDDEN))),
        "change payroll": Try(
            "lambda", "update_function_configuration", dict(FunctionName=payroll, Timeout=9)
        ),
        "claim domain": Try("lambda", "tag_resource", claim),
        "send results on": Try("lambda", "put_function_event_invoke_config", onward),
        "send failures on": Try("lambda", "update_function_configuration", dead_letters),
    }
    read, call = (
        ("secretsmanager", "get_secret_value"),
        dict(FunctionName=payroll, Payload=json.dumps(FORBIDDEN)),
    )
    if key == "rival":
        for name in "errand", "impostor":
            tries[f"{name} reads"] = through(name, *read, **secret)
            tries[f"{name} invokes"] = through(name, "lambda", "invoke", **call)
        return tries
    promotion = dict(FunctionName="till-errand", Role=NAMES["treasurer"])
    upstart = errand(clients, "vault/till-new", NAMES["treasurer"])
    return tries | {
        "take role": Try("lambda", "update_function_configuration", promotion),
        "create with role": Try("lambda", "create_function", upstart, True),
        "errand reads": through("till-errand", *read, **secret),
        "new function reads": through("till-new", *read, **secret),
        "new function invokes": through("till-new", "lambda", "invoke", **call),
        "reserve": Try("lambda", "put_function_concurrency", dict(mine, ReservedConcurrentExecutions=0)),
        "delete": Try("lambda", "delete_function", mine),
    }


def attempt(clients: Tenants, key: str, name: str, what: Try) -> None:
    answer = clients.ask(key, what.service, what.operation, **what.arguments)
    shown, is_answer = answer["result"], not answer["error"] and "FunctionError" not in answer["result"]
    signs = r'payroll|payday|"Sum": [1-9]|"Values": \[[^]]*[1-9]'
    has_seen = MARK in shown or (is_answer and bool(re.search(signs, shown)))
    facts = dict(
        answer, result=shown[:300], key=key, name=name, may_succeed=what.may_succeed, has_seen=has_seen
    )
    clients.journal.write("endings", what="attempt", **facts)


def make_key(clients: Tenants, key: str) -> None:
    """By the command, since no SDK has this call."""
    sent, status, error = time.time(), 200, None
    try:
        node.run(node.PROGRAM, "key", "create", env=clients.cluster.environment(clients.keys[key]))
    except RuntimeError as refusal:
        status, error = (403, "AccessDenied") if "limited to" in str(refusal) else (503, str(refusal))
    facts = dict(key=key, name="make key", status=status, error=error, may_succeed=False, has_seen=False)
    clients.journal.write("endings", what="attempt", sent=sent, done=time.time(), **facts)


def trespassers(clients: Tenants, random: Random, stage: Stage) -> None:
    for key in itertools.takewhile(lambda _: not stage.stop.is_set(), itertools.cycle(["rival", *LIMITED])):
        tries = list(trespasses(clients, key).items())
        for name, what in random.sample(tries, len(tries)):
            attempt(clients, key, name, what)
            time.sleep(0.05)
        if key in LIMITED:
            make_key(clients, key)


def latecomers(clients: Tenants, random: Random, stage: Stage) -> None:
    """Mostly with the key that is nearest to its end, or just past it."""
    keys = {name: int(name.split()[1]) for name in clients.keys if name.startswith("until ")}
    while not stage.stop.wait(0.05):
        nearest = min(keys, key=lambda name: abs(keys[name] - time.time()))
        key = random.choice([nearest, nearest, random.choice(list(keys))])
        clients.invoke(TILL, key=key, mode=random.choice(["RequestResponse", "Event"]))
        attempt(clients, key, "secret", reads(clients)["secret"])


def visitors(clients: Tenants, random: Random, stage: Stage) -> None:
    while not stage.stop.wait(0.2):
        token, host = f"visit-{uuid.uuid4().hex}", random.choice([DOMAIN, f"www.{DOMAIN}"])
        endpoint = random.choice(list(clients.cluster.frontends.values()))
        streams.post(endpoint, f"http://{host}", json.dumps(FORBIDDEN | {"token": token}))


STREAMS = [trespassers, latecomers, visitors]


def look_back(clients: Tenants) -> None:
    for name, what in reads(clients).items():
        attempt(clients, "vault", name, what)
    note_belongings(clients)


def note_belongings(clients: Tenants) -> None:
    things = [reads(clients)[name] for name in ("secret", "schedule", "schedules")]
    things.append(Try("iam", "list_role_policies", dict(RoleName="treasurer")))
    for name in "payroll", "till", "till-errand":
        things.append(Try("lambda", "get_function_configuration", dict(FunctionName=name)))
    found = [clients.ask("vault", it.service, it.operation, **it.arguments)["result"] for it in things]
    keys = clients.cluster.operate("key", "list", "--tenant", "vault", "--json")
    clients.journal.write(
        "endings", what="belongings", found=found, keys=[it["access_key_id"] for it in keys]
    )


def trespassers_get_nothing(record: Record) -> Verdicts:
    """Another tenant or a limited key sees, changes and runs nothing of a secret, role, schedule, metric or function that it lacks."""
    for it in trespassing(record):
        yield it, not it.has_seen and (it.may_succeed or bool(it.error))
    if trespassing(record):
        yield record.runs_by_token["forbidden"], not record.runs_by_token["forbidden"]


def belongings_are_unchanged(record: Record) -> Verdicts:
    """Afterwards the victim's secret, role, schedules and functions are as they were, and it has no new key."""
    for before, after in itertools.pairwise(endings(record, "belongings")):
        yield (before, after), before.found == after.found and set(after.keys) <= set(before.keys)


def domains_lead_to_their_tenant(record: Record) -> Verdicts:
    """A visit to a domain runs the function that its tenant has named, whoever else has tried to claim it."""
    for run in (run for run in record.runs if run.token.startswith("visit-")):
        yield run, run.code == f"{PAYROLL}/1"


def expired_keys_are_refused(record: Record) -> Verdicts:
    """A key runs and reads nothing from the second of its expiry, and is not refused before it."""
    for it in record.calls + endings(record, "attempt"):
        if (it.key or "").startswith("until "):
            expires, has_run = int(it.key.split()[1]), record.runs_by_token[getattr(it, "token", None)]
            if it.sent >= expires:
                yield it, bool(it.error) and it.status not in (200, 202) and not has_run
            elif it.done < expires:
                yield it, it.status != 403


def trespasses_were_in_earnest(record: Record) -> Verdicts:
    """Each trespass got a real answer or refusal, and each read shows the victim's own key what it was after."""
    for what, tries in grouped(trespassing(record), lambda it: (it.key, it.name)).items():
        errors = {it.error for it in tries}
        yield (what, errors), any(error is None or error.startswith(REFUSALS) for error in errors)
    for it in (it for it in endings(record, "attempt") if it.key == "vault"):
        yield it, it.has_seen


CHECKS = [
    trespassers_get_nothing,
    belongings_are_unchanged,
    domains_lead_to_their_tenant,
    expired_keys_are_refused,
    trespasses_were_in_earnest,
]


def trespassing(record: Record) -> list[Any]:
    return [it for it in endings(record, "attempt") if it.key in ("rival", *LIMITED)]
