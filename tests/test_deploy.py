"""`deploy` ships what the user's own tools would give the function, reads files as they are really saved, and puts
nothing live that can't start."""

import hashlib
import json
import os
import shutil
import subprocess
import time
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from harness import BINARY, eventually, run, zip_of
from test_commands import answer_with, cli, deploy_with, folder, refusal, write, write_wheel  # noqa: F401

# ruff: noqa: F811

LISTING = "sorted(set(__import__('os').listdir()) - {'__pycache__'})"
BACKEND = {
    "pyproject.toml": 'build-system = { requires = [], build-backend = "backend", backend-path = ["."] }',
    "backend.py": """import zipfile
def build_wheel(folder, *_, **__):
    tag, info = open("tag").read(), "prices-2.dist-info"
    with zipfile.ZipFile(f"{folder}/prices-2-{tag}.whl", "w") as wheel:
        wheel.write("prices.py")
        wheel.writestr(f"{info}/METADATA", "Metadata-Version: 2.1\\nName: prices\\nVersion: 2")
        wheel.writestr(f"{info}/WHEEL", f"Wheel-Version: 1.0\\nTag: {tag}")
        wheel.writestr(f"{info}/RECORD", "")
    return f"prices-2-{tag}.whl"
build_editable = build_wheel
""",
}


def publish(index, version, tag="py3-none-any", python=">=3.8", seat=None):
    info = f"prices-{version}.dist-info"
    files = {
        "prices.py": f"SEAT = {seat or version!r}",
        f"{info}/METADATA": f"Metadata-Version: 2.1\nName: prices\nVersion: {version}\nRequires-Python: {python}",
        f"{info}/WHEEL": "Wheel-Version: 1.0",
        f"{info}/RECORD": "",
    }
    (index / "prices").mkdir(parents=True, exist_ok=True)
    (index / f"prices/prices-{version}-{tag}.whl").write_bytes(zip_of(files))
    links = (f'<a href="{wheel.name}">{wheel.name}</a>' for wheel in index.glob("prices/*.whl"))
    (index / "prices/index.html").write_text("".join(links))


@pytest.fixture
def index(tenant, cli, folder, tmp_path):
    """pip's index, for a Python 3.13 project that needs `prices`."""
    cli("init")
    write(folder, {"requirements.txt": "prices"})
    answer_with(folder, "__import__('prices').SEAT")
    tenant.env |= {"PIP_INDEX_URL": (tmp_path / "index").as_uri()}
    return tmp_path / "index"


@pytest.fixture
def site(tenant, tmp_path):
    """Serves `tmp_path`."""
    tenant.env["NO_PROXY"] = "127.0.0.1"
    with ThreadingHTTPServer(
        ("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)
    ) as server:
        Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def deployed(cli):
    cli("deploy")
    return cli("invoke")["result"]


def test_packages_with_hashes_are_reused_until_the_list_changes(cli, folder, index):
    def pin(version):
        publish(index, version)
        digest = hashlib.sha256(next(index.glob("prices/*.whl")).read_bytes()).hexdigest()
        write(folder, {"requirements.txt": f"prices=={version} --hash=sha256:{digest}"})

    pin(1)
    first = cli("deploy")["version"]
    shutil.rmtree(index)

    assert cli("deploy")["version"] == first
    answer_with(folder, "__import__('prices').SEAT + 10")
    assert deployed(cli) == 11
    pin(2)
    assert deployed(cli) == 12


@pytest.mark.parametrize("source", ["index", "page of links", "folder"])
def test_a_pinned_release_that_is_published_again_is_not_taken_from_the_cache(
    tenant, cli, folder, index, site, source
):
    if source != "index":
        del tenant.env["PIP_INDEX_URL"]
        links = str(index / "prices") if source == "folder" else f"{site}/index/prices/"
        tenant.env |= {"PIP_NO_INDEX": "1", "PIP_FIND_LINKS": links}
    write(folder, {"requirements.txt": "prices==1"})
    publish(index, 1)
    assert deployed(cli) == 1

    # A server dates a file to the second.
    publish(index, 1, seat=5)
    os.utime(next(index.glob("prices/*.whl")), (time.time() + 5,) * 2)
    assert deployed(cli) == 5

    write(folder, {"pyproject.toml": '[tool.uv.sources]\nprices = { path = "ours" }'})
    assert "pyproject.toml" in refusal(tenant, folder)


def test_the_newest_release_that_the_function_can_run_is_deployed(cli, index):
    publish(index, 1)
    publish(index, 8, "cp314-cp314-manylinux2014_x86_64")
    publish(index, 9, "cp313-cp313-musllinux_1_2_x86_64")
    for version, tag, python in [
        (2, "cp313-cp313-manylinux_2_27_x86_64", ">=3.8"),
        (3, "cp39-abi3-manylinux_2_39_x86_64", ">=3.8"),
        (4, "py3-none-any", ">=3.13.2"),
    ]:
        publish(index, version, tag, python)
        assert deployed(cli) == version


def test_a_release_without_a_wheel_is_built_or_refused_and_never_passed_over(
    tenant, cli, folder, index, tmp_path
):
    def release_source(tag):
        write(tmp_path / "prices-2", BACKEND | {"prices.py": "SEAT = 2", "tag": tag})
        shutil.make_archive(tmp_path / tag / "prices-2", "gztar", tmp_path, "prices-2")
        tenant.env["PIP_FIND_LINKS"] = str(tmp_path / tag)

    publish(index, 1)
    release_source("py3-none-any")
    assert deployed(cli) == 2
    release_source("py3-none-linux_x86_64")
    assert "prices 2 has no wheel for python3.13" in refusal(tenant, folder)
    for option in "--only-binary prices", "--prefer-binary":
        write(folder, {"requirements.txt": f"{option}\nprices"})
        assert deployed(cli) == 1


@pytest.mark.parametrize("line", ["../prices", "-e ../prices"])
def test_a_folder_is_installed_as_it_is_now(cli, folder, index, tmp_path, line):
    write(folder, {"requirements.txt": line})
    write(tmp_path / "prices", BACKEND | {"tag": "py3-none-any"})
    for seat in 1, 2:
        write(tmp_path / "prices", {"prices.py": f"SEAT = {seat}"})
        assert deployed(cli) == seat
    assert cli("deploy")["version"] == "2", "nothing has changed"


def test_pips_settings_apply(tenant, cli, folder, index, tmp_path):
    private, extra = tmp_path / "private", tmp_path / "extra"
    for place, version in (index, 1), (extra, 2), (private, 3), (private, "4rc1"):
        publish(place, version)
    settings = f"[global]\nindex-url = {private.as_uri()}\n[install]\nextra-index-url =\n  {extra.as_uri()}\n  {index.as_uri()}"
    write(tmp_path, {"pip.conf": settings, "constraints.txt": "prices<3"})
    tenant.env |= {"PIP_CONFIG_FILE": str(tmp_path / "pip.conf"), "PIP_INDEX_URL": "", "PIP_QUIET": "1"}

    for options, seat in ("", 3), ("--pre", "4rc1"), (f"-i {index.as_uri()}", 1):
        (folder / "requirements.txt").write_text(f"{options}\r\nprices \r\n", "utf-16")
        assert deployed(cli) == seat
    write(folder, {"requirements.txt": "prices"})
    tenant.env["PIP_CONSTRAINT"] = str(tmp_path / "constraints.txt")
    assert deployed(cli) == 2


def test_packages_are_installed_without_a_writable_home(tenant, cli, index, tmp_path):
    publish(index, 1)
    write(tmp_path, {"home/.cache": "not a folder"})
    tenant.env |= {"HOME": str(tmp_path / "home"), "XDG_CACHE_HOME": str(tmp_path / "home/.cache")}

    assert deployed(cli) == 1


def test_a_release_for_older_pythons_is_passed_over_or_refused(tenant, cli, folder, index):
    publish(index, 1)
    publish(index, 2, python=">=3.8,!=3.13.*")
    publish(index, 3, python=">=3.8,<3.12")

    assert deployed(cli) == 1
    write(folder, {"requirements.txt": "prices==3"})
    assert "prices 3 does not support python3.13" in refusal(tenant, folder)


@pytest.mark.parametrize(
    "lines",
    [
        "--index-url {private} --trusted-host shop.example\nprices",
        "--index {private}\n--no-binary a,b\n# in C:\\shop\\\npri\\\nces",
        "-i {public}\n--extra-index-url {public}\n-i{private}\nprices",
        "-r 'my lists/base.txt'",
    ],
)
def test_a_list_is_read_as_pip_reads_it(cli, folder, index, tmp_path, lines):
    publish(index, 3)
    publish(tmp_path / "private", 1)
    for version in 1, 2:
        publish(folder / "my lists", version)
    write(folder / "my lists", {"base.txt": "-f prices\n-c pins.txt\nprices", "pins.txt": "prices<2"})
    write(
        folder,
        {"requirements.txt": lines.format(private=(tmp_path / "private").as_uri(), public=index.as_uri())},
    )

    assert deployed(cli) == 1


@pytest.mark.parametrize("kind", ["remote archive", "branch and subdirectory", "tool that is listed too"])
def test_no_source_is_built_with_a_strangers_tool(tenant, cli, folder, tmp_path, kind, site):
    cli("init")
    source, ran = tmp_path / "repository/client", tmp_path / "ran"
    write_wheel(tmp_path, "tool", f"open('{ran}', 'w')")
    tenant.env |= {
        "PIP_NO_INDEX": "1",
        "PIP_NO_CACHE_DIR": "1",
        "PIP_FIND_LINKS": str(tmp_path),
    }

    def require(settings):
        build = BACKEND["pyproject.toml"].replace("[]", '["tool"]')
        backend = "import tool\n" + BACKEND["backend.py"]
        write(
            source,
            {
                "pyproject.toml": f"{build}\n{settings}",
                "backend.py": backend,
                "prices.py": "",
                "tag": "py3-none-any",
            },
        )
        if kind == "remote archive":
            shutil.make_archive(tmp_path / "client", "gztar", source.parent, "client")
            return f"prices @ {site}/client.tar.gz"
        if kind == "tool that is listed too":
            return f"{source}\n{write_wheel(folder, 'tool')}"
        for command in ["init", "-b", "main"], ["add", "."], ["commit", "--no-gpg-sign", "-m", "client"]:
            run("git", "-c", "user.name=a", "-c", "user.email=a@shop.example", *command, cwd=source.parent)
        return f"prices @ git+{source.parent.as_uri()}@main#subdirectory=client"

    write(folder, {"requirements.txt": require('tool.uv.sources.tool = { path = "../tool" }')})
    assert "names other sources of packages" in refusal(tenant, folder)
    assert not ran.exists()

    write(folder, {"requirements.txt": require("")})
    assert cli("deploy")["version"] == "1" and ran.exists()


def test_pips_index_never_stands_in_for_that_of_a_remote_list(tenant, cli, folder, index, tmp_path, site):
    publish(index, 3)
    publish(tmp_path / "private", 1)
    write(folder, {"requirements.txt": f"-r {site}/base.txt"})

    write(tmp_path, {"base.txt": f"-i {site}/private\nprices"})
    assert "--index-url" in refusal(tenant, folder)
    write(folder, {"requirements.txt": f"-i {site}/private\n-r {site}/base.txt"})
    assert deployed(cli) == 1
    write(tmp_path, {"base.txt": "prices", "shop/requirements.txt": f"-r {site}/base.txt"})
    assert deployed(cli) == 3


def test_one_hash_makes_every_package_need_one(tenant, folder, index, tmp_path):
    publish(index, 1)
    client = write_wheel(tmp_path, "client", requires=["prices"])
    digest = run("sha256sum", client).stdout.split()[0]
    write(folder, {"requirements.txt": f"client @ {client.as_uri()} \\\n  --hash=sha256:{digest}"})

    assert "no trusted hash was provided for: `prices`" in refusal(tenant, folder)


@pytest.mark.parametrize("name", [".lanternfishignore", ".gitignore"])
def test_an_ignore_file_is_obeyed_or_refused(tenant, cli, folder, name):
    cli("init")
    answer_with(folder, LISTING)
    write(folder, {"secrets.json": "", "clé.pem": ""})
    for encoding in "utf-8-sig", "utf-16":
        (folder / name).write_text("secrets.json \t\r\nclé.pem\r\n", encoding)
        assert deployed(cli) == ["handler.py"]
    for encoding in "cp1252", "utf-16-le", "utf-32":
        (folder / name).write_text("# clés\nsecrets.json", encoding)
        assert f"{name}: it is neither UTF-8" in refusal(tenant, folder)
    write(folder, {name: "secrets.[z-a]son"})
    assert name in refusal(tenant, folder)
    (folder / name).unlink()
    (folder / name).symlink_to("gone")
    assert f"{name} is not a plain file" in refusal(tenant, folder)


def test_a_pattern_that_would_match_nothing_is_understood_or_refused(tenant, cli, folder):
    cli("init")
    answer_with(folder, LISTING)
    write(folder, {"a.pem": "", "b.pem": "", "c.pem": "", ".lanternfishignore": "  a.pem\n./b.pem\rc.pem"})
    assert deployed(cli) == ["handler.py"]
    write(folder, {".lanternfishignore": "keys\\live.pem"})
    assert "with / between its folders" in refusal(tenant, folder)
    for line, reason in ('"a.pem" ', "without its quotes"), ("a.pem  # live", "on a line of its own"):
        write(folder, {".lanternfishignore": line})
        assert reason in refusal(tenant, folder)
    write(folder, {".lanternfishignore": "a.pem\n\ufeff*.pem"})
    assert deployed(cli) == ["handler.py"]
    write(folder, {"cle\u0301": "", "\xe9t\xe9": "", ".lanternfishignore": "*.pem\ncl\xe9\ne\u0301te\u0301"})
    assert deployed(cli) == ["handler.py"]


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_a_project_that_was_saved_on_windows_is_deployed_and_invoked(cluster, tenant, cli, folder, encoding):
    cli("init", "node")
    script = "npm config get @shop:registry > registry"
    handler = "import fs from 'fs'; export const handler = async (event) => [event, `${fs.readFileSync('registry')}`]"
    (folder / "index.mjs").unlink()
    write(folder, {"index.js": handler})
    for name, text in {
        "lanternfish.toml": (folder / "lanternfish.toml").read_text().replace("# snap_start", "snap_start"),
        "package.json": json.dumps({"type": "module", "scripts": {"postinstall": script}}, indent=2),
        ".npmrc": "@shop:registry=https://private.example/\n",
        "priming-event.json": "{}\n",
        "event.json": '"Zoë"\n',
        "ca.pem": (cluster.credentials("frontend") / "ca.pem").read_text(),
    }.items():
        (folder / name).write_text(text, encoding, newline="\r\n")
    endpoint = cluster.endpoints[0].replace("http:", "https:")
    tenant.env |= {"AWS_CA_BUNDLE": str(folder / "ca.pem"), "AWS_ENDPOINT_URL": endpoint}
    tenant.env["AWS_SECRET_ACCESS_KEY"] += "\r"

    assert cli("deploy")["state_reason"] is None
    assert cli("invoke", "--data", "@event.json")["result"] == ["Zoë", "https://private.example/\n"]


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_an_event_is_read_from_a_windows_shells_pipe(tenant, encoding):
    tenant.deploy(code=zip_of({"index.py": "handler = lambda event, _: event"}))
    command, event = [BINARY, "invoke", "sample", "--json", "--data", "-"], '"Zoë"\r\n'.encode(encoding)

    assert (
        json.loads(subprocess.check_output(command, input=event, env=os.environ | tenant.env))["result"]
        == "Zoë"
    )


def test_invoke_does_not_pass_over_a_project_file_that_it_cannot_read(tenant, folder):
    tenant.deploy()
    write(folder, {"lanternfish.toml": 'name = "sample"\nalias = production'})

    assert "lanternfish.toml" in tenant.cli("invoke", "sample", cwd=folder, check=False).stderr


@pytest.mark.parametrize("runtime", ["nodejs20.x", "nodejs24.x"])
def test_npm_installs_for_the_functions_node_and_platform(tenant, cli, folder, runtime):
    platforms = {"linux": "x64", "darwin": "arm64"}
    for system, cpu in platforms.items():
        write(
            folder,
            {f"{system}/package.json": {"name": system, "version": "1.0.0", "os": [system], "cpu": [cpu]}},
        )
    manifest = {
        "optionalDependencies": {system: f"file:{system}" for system in platforms},
        "scripts": {"install": "node -p process.versions.modules > abi.json"},
    }
    answer = "[require('./abi.json') == process.versions.modules, require('fs').readdirSync('node_modules')]"
    write(folder, {"package.json": manifest, "index.js": f"exports.handler = async () => {answer}"})
    tenant.env |= {"npm_config_os": "darwin", "npm_config_cpu": "arm64", "npm_config_offline": "true"}

    done = deploy_with(tenant, folder, None, runtime=runtime, handler="index.handler")

    assert done.returncode == 0, done.stderr
    assert cli("invoke")["result"] == [True, ["linux"]]


def test_an_npm_that_runs_only_with_its_own_node_installs_for_the_functions(tenant, cli, folder, tmp_path):
    # As Debian's, whose modules only Debian's Node finds.
    own, npm = run("node", "-p", "process.execPath").stdout.strip(), os.path.realpath(shutil.which("npm"))
    write(
        tmp_path,
        {"bin/npm": f"#!/usr/bin/env node\nrequire(process.execPath == '{own}' ? '{npm}' : 'semver')"},
    )
    (tmp_path / "bin/npm").chmod(0o755)
    tenant.env["PATH"] = f"{tmp_path}/bin:{os.environ['PATH']}"
    script = f"echo $(node --version) $npm_config_target > {tmp_path}/version"
    write(
        folder, {"package.json": {"scripts": {"install": script}}, "index.js": "exports.handler = () => {}"}
    )

    for runtime, version in ("nodejs24.x", "v24."), ("nodejs99.x", " 99.0.0"):
        deploy_with(tenant, folder, None, runtime=runtime, handler="index.handler")
        assert version in (tmp_path / "version").read_text()


@pytest.mark.parametrize(
    "runtime, files, reason",
    [
        ("python3.13", {"index.py": "import missing"}, "No module named 'missing'"),
        ("nodejs22.x", {"index.js": "exports.other = 1"}, "index.handler"),
        ("java21", {"pom.xml": "", "src/main/java/Refund.java": ""}, "does not build Java"),
        ("java21", {"lib/README": ""}, "index/handler.class is neither"),
        ("provided.al2023", {"bootstrap": "#!/bin/sh\r\n"}, "CRLF"),
        ("provided.al2023", {"bootstrap": "#!/bin/sh\necho no database; exit 1"}, "no database"),
    ],
)
def test_code_that_cannot_start_never_goes_live(tenant, client, cli, folder, runtime, files, reason):
    deploy_with(tenant, folder, "good")
    write(folder, files)

    done = deploy_with(tenant, folder, None, runtime=runtime, handler="index.handler", memory_mb=512)

    assert (done.returncode, reason in done.stderr) == (1, True), done.stderr
    assert cli("invoke")["result"] == "good"
    provisioned = client.list_provisioned_concurrency_configs(FunctionName="shop")
    assert provisioned["ProvisionedConcurrencyConfigs"] == []


def test_a_java_handler_is_deployed_from_its_jar(tenant, cli, folder, tmp_path):
    write(
        tmp_path,
        {
            "Refund.java": "public class Refund extends Base {}",
            "Base.java": 'public class Base { public String handle(Object e) { return "done"; } }',
        },
    )
    run("javac", "--release", "17", "Refund.java", cwd=tmp_path)
    (folder / "lib").mkdir()
    (folder / "lib/refund.jar").write_bytes(
        zip_of({path.name: path.read_bytes() for path in tmp_path.glob("*.class")})
    )

    deploy_with(tenant, folder, None, runtime="java21", handler="Refund::handle", memory_mb=512)

    assert cli("invoke")["result"] == "done"
    misspelt = deploy_with(tenant, folder, None, runtime="java21", handler="Refund::handel", memory_mb=512)
    assert "No public method named handel" in misspelt.stderr


@pytest.mark.parametrize("snap_start", [False, True])
def test_a_fix_for_a_stopped_function_goes_live_only_by_force(tenant, cli, folder, snap_start):
    deploy_with(tenant, folder, "first", snap_start=snap_start)
    cli("limit", "shop", "0")

    done = deploy_with(tenant, folder, "fixed", snap_start=snap_start)

    assert done.returncode == 1 and "concurrency is 0" in done.stderr
    assert "`lanternfish alias shop:live 2` moves it. Then deploy again" in done.stderr
    assert tenant.client.get_alias(FunctionName="shop", Name="live")["FunctionVersion"] == "1"
    cli("alias", "shop:live", "2")
    assert cli("deploy")["version"] == "2"
    cli("limit", "shop", "1")
    assert cli("invoke")["result"] == "fixed"


def test_a_version_is_tried_though_all_of_the_concurrency_is_provisioned(tenant, client, cli, folder):
    deploy_with(tenant, folder, "first")
    cli("limit", "shop", "1")
    client.put_provisioned_concurrency_config(
        FunctionName="shop", Qualifier="live", ProvisionedConcurrentExecutions=1
    )

    write(folder, {"handler.py": "import missing"})
    for _ in range(2):
        assert "No module named 'missing'" in refusal(tenant, folder)
    answer_with(folder, "'fixed'")
    assert deployed(cli) == "fixed"


def test_a_fix_goes_live_while_the_account_is_at_its_limit(cluster, folder):
    tenant = cluster.new_tenant(concurrency=1)
    deploy_with(tenant, folder, "first", timeout_s=120)
    answer_with(folder, "print('stuck', flush=True), __import__('time').sleep(100)")
    tenant.cli("deploy", cwd=folder)
    tenant.cli("invoke", "--queue", cwd=folder)
    eventually(lambda: "stuck" in tenant.cli("logs", cwd=folder).stdout)

    assert deploy_with(tenant, folder, "fixed").returncode == 0
    write(folder, {"handler.py": "import missing"})
    assert "No module named 'missing'" in refusal(tenant, folder)
    assert tenant.client.get_alias(FunctionName="shop", Name="live")["FunctionVersion"] == "3"


def test_a_deploy_that_is_killed_in_its_trial_leaves_nothing_provisioned(tenant, client, cli, folder):
    deploy_with(tenant, folder, "first")
    write(folder, {"handler.py": "print('loading', flush=True)\n__import__('time').sleep(25)"})

    with subprocess.Popen([BINARY, "deploy"], cwd=folder, env=os.environ | tenant.env) as deploy:
        eventually(lambda: "loading" in tenant.cli("logs", cwd=folder).stdout)
        deploy.kill()

    provisioned = client.list_provisioned_concurrency_configs(FunctionName="shop")
    assert (provisioned["ProvisionedConcurrencyConfigs"], cli("invoke")["result"]) == ([], "first")
