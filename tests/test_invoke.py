"""Invokes that go well."""

import base64
import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually, zip_of


def test_a_handler_gets_its_event_its_context_and_its_environment(tenant, runtime):
    environment = {"Variables": {"GREETING": "¡hola!"}}
    arn = tenant.deploy(runtime=runtime, MemorySize=256, Environment=environment)["FunctionArn"]
    echo = {"seats": ["A1", "Ä2 🎟"], "price": 99.5, "gift": None}

    answer = tenant.invoke(event={"echo": echo})

    result = answer.result
    assert (result["echo"], result["greeting"], result["memory_mb"]) == (echo, "¡hola!", 256)
    assert (result["name"], result["version"], result["arn"]) == ("sample", "$LATEST", arn)
    assert (result["request_id"], answer.version) == (answer.request_id, "$LATEST")
    assert 0 < result["remaining_ms"] <= 30_000


def test_a_sandbox_is_used_again(tenant, runtime):
    tenant.deploy(runtime=runtime)
    results = [tenant.invoke().result for _ in range(10)]
    assert len({result["sandbox"] for result in results}) < 5
    assert len({(result["sandbox"], result["runs"]) for result in results}) == 10


def test_a_handler_sees_the_alias_that_was_invoked(tenant, client, runtime):
    tenant.deploy(runtime=runtime, Publish=True)
    arn = client.create_alias(FunctionName="sample", Name="live", FunctionVersion="1")["AliasArn"]

    for answer in tenant.invoke(arn), tenant.invoke("sample:live"), tenant.invoke(Qualifier="live"):
        assert (answer.result["arn"], answer.result["version"], answer.version) == (arn, "1", "1")


def test_what_a_handler_prints_reaches_the_tail_and_the_logs(tenant, runtime):
    tenant.deploy(runtime=runtime)

    answer = tenant.invoke(event={"print": "two seats left"}, LogType="Tail")

    assert "two seats left" in base64.b64decode(answer.response["LogResult"]).decode()

    def printed():
        lines = map(json.loads, tenant.cli("logs", "sample", "--json").stdout.splitlines())
        return [line for line in lines if "two seats left" in line["message"]]

    assert [line["request_id"] for line in eventually(printed)] == [answer.request_id]


def test_the_largest_payloads_pass_both_ways(tenant, runtime):
    tenant.deploy(runtime=runtime, MemorySize=512)
    text = "0123456789" * 629_000
    assert tenant.invoke(event={"echo": text}).result["echo"] == text


def test_a_dry_run_runs_nothing(tenant):
    tenant.deploy()
    assert tenant.invoke(InvocationType="DryRun").response["StatusCode"] == 204
    assert tenant.invoke().result["runs"] == 1


@pytest.mark.parametrize(
    "runtime, handler, files",
    [
        ("nodejs20.x", "index.handler", {"index.js": "exports.handler = async (event) => event.n + 1"}),
        (
            "nodejs20.x",
            "index.handler",
            {"index.js": "exports.handler = (event, _, done) => done(null, event.n + 1)"},
        ),
        (
            "nodejs20.x",
            "src/app.sales.sell",
            {"src/app.cjs": "exports.sales = { sell: async ({ n }) => n + 1 }"},
        ),
        (
            "nodejs20.x",
            "index.handler",
            {
                "package.json": '{"type": "module"}',
                "index.js": "export const handler = async ({ n }) => n + 1",
            },
        ),
        (
            "python3.11",
            "shop.app.sell",
            {
                "shop/__init__.py": "STEP = 1",
                "shop/app.py": "from . import STEP\nsell = lambda e, _: e['n'] + STEP",
            },
        ),
    ],
)
def test_handlers_may_take_any_of_lambdas_forms(tenant, runtime, handler, files):
    tenant.deploy(runtime=runtime, code=zip_of(files), Handler=handler)
    assert tenant.invoke(event={"n": 1}).result == 2


def test_threads_that_share_their_links_each_get_their_own_answers(own_cluster):
    cluster = own_cluster("--frontends", 1, "--set=frontend_threads=3", "--set=frontend_link_threads=1")
    tenant = cluster.new_tenant()
    tenant.deploy()
    echoes = [f"{number}" * (1 << number % 16) for number in range(64)]

    with ThreadPoolExecutor(6) as pool:
        assert (
            list(pool.map(lambda echo: tenant.invoke(event={"echo": echo}).result["echo"], echoes)) == echoes
        )

    assert tenant.client.invoke(FunctionName="sample", InvocationType="DryRun")["StatusCode"] == 204
    with pytest.raises(tenant.client.exceptions.ResourceNotFoundException):
        tenant.invoke("missing")
