"""A right, a domain or a secret that was withdrawn is gone at every front-end, and the rest still works."""

from concurrent.futures import ThreadPoolExecutor
from signal import SIGKILL

from harness import Hold, eventually, returning, zip_of
from harness.code import SAMPLES
from harness.wires import wire_to_etcd
from test_domains import TAG, get, publish
from test_secrets import PYTHON, deploy_reader, new_role, new_secret, read, set_policy

ONE_FRONTEND = ("--workers", 1, "--partitions", 1, "--frontends", 1)
ONE_TRY = {"Environment": {"Variables": {"AWS_MAX_ATTEMPTS": "1"}}, "Timeout": 60}


def call(tenant, callee, function="sample", **more):
    event = {"service": "lambda", "call": "invoke", "with": {"FunctionName": callee} | more}
    return tenant.invoke(function, event).result


def test_a_front_end_that_is_cut_off_serves_nothing_that_was_withdrawn(own_cluster):
    cluster = own_cluster(*ONE_FRONTEND)
    cut_off, tenant = wire_to_etcd(cluster, "frontend-0"), cluster.new_tenant()
    hosts = ["withdrawn.example", "untagged.example", "kept.example"]
    for host in hosts:
        cluster.cli("domain", "grant", tenant.name, host)
    publish(tenant, returning("hello"), {TAG: " ".join(hosts)})
    new_secret(tenant)
    deploy_reader(tenant, new_role(tenant, "till", ("Allow", "*", "*")), name="till", **ONE_TRY)
    assert read(tenant, function="till") == "sk_live_é"
    assert [get(cluster, host).status for host in hosts] == [200, 200, 200]
    cut_off()

    cluster.cli("domain", "grant", tenant.name, "new.example")
    assert [get(cluster, "new.example", path).status for path in ("/", "/hook")] == [503, 503]
    assert get(cluster, "api.example", "/console/").status == 200
    cluster.cli("domain", "withdraw", tenant.name, hosts[0])
    assert get(cluster, hosts[0]).status == 503
    tenant.client.tag_resource(Resource="sample", Tags={TAG: hosts[2]})
    assert [get(cluster, host).status for host in hosts[1:]] == [503, 200]
    tenant.client.tag_resource(Resource="sample", Tags={"lanternfish:event-format": "1.0"})
    assert get(cluster, hosts[2]).status == 503
    assert (read(tenant, function="till"), call(tenant, "sample", "till")) == ("sk_live_é", "done")
    deploy_reader(
        tenant, tenant.client.get_function_configuration(FunctionName="till")["Role"], name="new", **ONE_TRY
    )
    assert read(tenant, function="new") == "ServiceUnavailableException"

    tenant.connect("secretsmanager").put_secret_value(SecretId="shop/card", SecretString="new")
    assert (read(tenant, function="till"), call(tenant, "sample", "till")) == (
        "ServiceUnavailableException",
        "done",
    )
    set_policy(tenant, "till", ("Deny", "lambda:*", "*"))
    for kind in "RequestResponse", "Event":
        assert call(tenant, "sample", "till", InvocationType=kind) == "ServiceException"


def test_functions_leave_a_front_end_that_is_behind(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    cut_off, tenant = wire_to_etcd(cluster, "frontend-1"), cluster.new_tenant()
    source = """import boto3
clients = [boto3.client("lambda") for _ in range(12)]
handler = lambda *_: [it.invoke(FunctionName="mail")["StatusCode"] for it in clients]
"""
    tenant.deploy("mail", code=returning(1))
    role = new_role(tenant, "till", ("Allow", "*", "*"))
    tenant.deploy(
        code=zip_of({"index.py": source}),
        Role=role,
        Timeout=120,
        MemorySize=512,
        Environment={"Variables": {"AWS_MAX_ATTEMPTS": "7"}},
    )
    assert tenant.invoke().result == [200] * 12
    cut_off()
    eventually(lambda: cluster.metric("frontend", "lanternfish_etcd_reachable") == 1)

    new_role(tenant, "other")

    assert tenant.invoke().result == [200] * 12


def test_a_front_end_that_starts_without_etcd_serves_secrets(own_cluster):
    cluster = own_cluster(*ONE_FRONTEND)
    tenant, saved = cluster.new_tenant(), cluster.dir / "data/frontend-0/catalog"
    deploy_reader(tenant, new_role(tenant, "till", ("Allow", "*", "*")), **ONE_TRY)
    new_secret(tenant, value="sk_live_4242")
    for _ in range(10):
        tenant.cli("key", "create", "--may", "read", *(f"--function={number:064}" for number in range(50)))
    # Only a copy with some of those keys is this large, and it was made after the secret.
    eventually(lambda: saved.stat().st_size > 20_000)

    cluster.kill_all("etcd")
    cluster.cli("node", "stop", "frontend-0")
    cluster.cli("node", "start", "frontend-0")
    cluster.until_ready("frontend-0")

    eventually(lambda: tenant.http("POST", "/2015-03-31/functions/sample/invocations").status == 200)
    assert read(tenant) == "sk_live_4242"
    assert read(tenant, "missing") == "ResourceNotFoundException"
    assert b"sk_live_4242" not in saved.read_bytes()


def test_a_run_reads_no_secret_once_its_tenant_is_suspended(cluster, tenant):
    waits = "import index, reader\nhandler = lambda *call: index.handler(*call) and reader.handler(*call)"
    files = {"index.py": (SAMPLES / "python/index.py").read_text(), "reader.py": PYTHON, "waits.py": waits}
    role = new_role(tenant, "till", ("Allow", "*", new_secret(tenant)))
    tenant.deploy(code=zip_of(files), Handler="waits.handler", Role=role, Timeout=120)
    event = {"service": "secretsmanager", "call": "get_secret_value", "with": {"SecretId": "shop/card"}}

    with ThreadPoolExecutor() as pool, Hold() as hold:
        run = pool.submit(tenant.invoke, event=event | hold.event)
        eventually(lambda: hold.runs)
        cluster.cli("tenant", "suspend", tenant.name)

    assert run.result().result == "AccessDeniedException"


def test_a_new_role_does_not_cancel_the_second_run_of_a_call(own_cluster):
    cluster = own_cluster("--workers", 3, "--partitions", 1, "--seats", 14)
    tenant = cluster.new_tenant()
    source = """import boto3, json, os, time
def handler(event, _):
    os.mknod(held := "/tmp/" + event["hold"])
    while os.path.exists(held):
        time.sleep(0.02)
    return boto3.client("lambda").invoke(FunctionName="sample", Payload=json.dumps(event["then"])).get("FunctionError")
"""
    tenant.deploy(Tags={"lanternfish:retry-on-host-loss": "true"}, Timeout=60)
    tenant.deploy("caller", code=zip_of({"index.py": source}), MemorySize=256, Timeout=90)

    def workers(condition):
        return {host["worker"] for host in cluster.status()["hosts"] if condition(host)}

    with ThreadPoolExecutor() as pool, Hold() as in_caller, Hold() as in_callee:
        run = pool.submit(tenant.invoke, "caller", in_caller.event | {"then": in_callee.event})
        eventually(lambda: in_caller.runs)
        [callers] = eventually(lambda: workers(lambda host: host["running"]))
        pool.submit(cluster.cli, "worker", "drain", callers, check=False)
        eventually(lambda: callers in workers(lambda host: host["condition"] == "draining"))
        in_caller.release()
        eventually(lambda: in_callee.runs)
        [callees] = eventually(lambda: workers(lambda host: host["running"]) - {callers})
        new_role(tenant, "unused")

        cluster.signal(cluster.node(callees), SIGKILL)

        eventually(lambda: in_callee.release() or run.done())
        assert run.result().result is None
