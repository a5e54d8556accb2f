"""What a cluster keeps on disk."""

from harness import RUNTIMES


def test_stopping_and_starting_keeps_tenants_functions_and_code_and_shows_no_secret(own_cluster):
    cluster = own_cluster()
    tenant = cluster.new_tenant()
    password = "correct-horse-battery-staple"
    for index, runtime in enumerate(RUNTIMES):
        tenant.deploy(f"f{index}", runtime, Publish=True, Environment={"Variables": {"GREETING": password}})
        tenant.client.create_alias(FunctionName=f"f{index}", Name="live", FunctionVersion="1")
    assert tenant.invoke("f0").result["greeting"] == password
    before = tenant.client.list_functions(FunctionVersion="ALL")["Functions"]

    cluster.down()

    for file in filter(lambda path: path.is_file() and not path.is_symlink(), cluster.dir.rglob("*")):
        content = file.read_bytes()
        assert password.encode() not in content and tenant.secret_access_key.encode() not in content, file
    cluster.up()
    tenant.client = tenant.connect()
    assert tenant.client.list_functions(FunctionVersion="ALL")["Functions"] == before
    for index in range(len(RUNTIMES)):
        assert tenant.invoke(f"f{index}:live").result["greeting"] == password
