"""The commands that tenants use."""

import hashlib
import json
import os
import re
import shutil
import socket
import subprocess
import tarfile
import zipfile
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
from harness import BINARY, ROOT, Caller, browse, events, eventually, open_url, returning, run, zip_of
from pip._internal.models.index import PyPI


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "shop").mkdir()
    return tmp_path / "shop"


@pytest.fixture
def cli(tenant, folder):
    """Runs a command in the folder with `--json`, and gives what it printed."""
    # Rust's dependencies are then built once, and not in every run.
    tenant.env["CARGO_TARGET_DIR"] = str(ROOT / "target/test-functions")
    return lambda *words: json.loads(tenant.cli(*words, "--json", cwd=folder).stdout)


def answer_with(folder, expression):
    (folder / "handler.py").write_text(f"def handler(event, context):\n    return {expression}\n")


@pytest.mark.timeout(900)
@pytest.mark.parametrize("language", ["python", "node", "go", "rust"])
def test_three_commands_lead_from_an_empty_folder_to_an_answer(cli, language):
    cli("init", language)
    cli("deploy")
    answer = cli("invoke", "--data", '{"name": "Ada"}')

    assert (answer["result"], answer["version"]) == ({"message": "Hello, Ada!"}, "1")
    assert cli("deploy")["version"] == "1", "nothing has changed"


def write_wheel(folder, name, source="", requires=(), version=1):
    needs = "".join(f"\nRequires-Dist: {requirement}" for requirement in requires)
    metadata = {
        "METADATA": f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}{needs}",
        "WHEEL": "Wheel-Version: 1.0",
        "RECORD": "",
    }
    wheel = folder / f"{name}-{version}-py3-none-any.whl"
    wheel.write_bytes(
        zip_of({f"{name}.py": source} | {f"{name}-{version}.dist-info/{k}": v for k, v in metadata.items()})
    )
    return wheel


def test_deploy_packs_the_priming_event_and_says_what_is_wrong_with_it(tenant, cli, folder):
    cli("init")
    settings, event = folder / "lanternfish.toml", folder / "priming-event.json"
    settings.write_text(settings.read_text().replace("# snap_start", "snap_start"))
    run("sh", "-c", re.search("# +(echo .*)", settings.read_text())[1], cwd=folder)
    assert cli("deploy")["state_reason"] is None
    eventually(lambda: "greeting nobody" in tenant.cli("logs", cwd=folder).stdout)

    event.write_text("[]")
    assert "not primed, because priming failed (AttributeError" in tenant.cli("deploy", cwd=folder).stderr
    event.write_text("{name: 1}")
    assert "priming-event.json is not JSON" in tenant.cli("deploy", cwd=folder, check=False).stderr
    settings.write_text(settings.read_text().replace("snap_start = true", ""))
    assert "has no effect without `snap_start" in tenant.cli("deploy", cwd=folder).stderr


def test_deploy_packs_python_dependencies_and_leaves_secrets_out(cli, folder, tmp_path):
    cli("init")
    wheel = write_wheel(tmp_path, "prices", "SEAT = 90")
    files = {"requirements.txt": str(wheel), ".env": "", "notes.md": "", ".lanternfishignore": "*.md\n*.txt"}
    for name, text in files.items():
        (folder / name).write_text(text)
    answer_with(folder, "[__import__('prices').SEAT, sorted(__import__('os').listdir())]")

    cli("deploy")

    seat, packed = cli("invoke")["result"]
    assert (seat, set(packed) - {"__pycache__"}) == (90, {"handler.py", "prices-1.dist-info", "prices.py"})
    assert cli("deploy")["version"] == "1"


def test_deploy_takes_dependencies_from_pyproject_at_their_locked_versions(tenant, cli, folder, tmp_path):
    cli("init")
    for version in 1, 2:
        write_wheel(tmp_path, "prices", f"SEAT = {version}", version=version)
    tenant.env |= {"PIP_NO_INDEX": "1", "PIP_FIND_LINKS": str(tmp_path)}
    project = '[project]\nname = "shop"\ndependencies = ["prices >= 1"]\n'
    (folder / "pyproject.toml").write_text(project)
    (folder / "uv.lock").write_text('[[package]]\nname = "prices"\nversion = "1"\n')
    answer_with(folder, "__import__('prices').SEAT")

    cli("deploy")

    assert cli("invoke")["result"] == 1
    (folder / "pyproject.toml").write_text(project + '[tool.uv.sources]\nprices = { index = "private" }')
    assert "requirements.txt" in tenant.cli("deploy", cwd=folder, check=False).stderr


@pytest.mark.parametrize(
    "language, files",
    [
        ("python", {"../pyproject.toml": "tool.uv.sources.other = { workspace = true }"}),
        ("python", {"pyproject.toml": 'tool.poetry.source = [{ name = "PyPI", priority = "primary" }]'}),
        ("python", {"uv.toml": f'index-url = "{PyPI.simple_url}"'}),
        ("node", {"package.json": {"workspaces": ["a"]}, "a/package.json": {"name": "a"}, ".gitignore": "a"}),
        ("node", {"package.json": {"workspaces": ["a"]}, "a/package.json": {"name": "a"}, "yarn.lock": ""}),
    ],
)
def test_deploy_ignores_the_sources_of_packages_that_it_does_not_need(
    tenant, cli, folder, tmp_path, language, files
):
    cli("init", language)
    write_wheel(tmp_path, "prices", "SEAT = 1", version=1)
    write(folder, {"requirements.txt": "prices==1"} | files)
    tenant.env |= {"PIP_NO_INDEX": "1", "PIP_FIND_LINKS": str(tmp_path), "npm_config_offline": "true"}

    assert cli("deploy")["version"] == "1"


@pytest.mark.parametrize("module_type", ["module", "commonjs"])
def test_deploy_compiles_typescript(cli, folder, module_type):
    cli("init", "node")
    (folder / "index.mjs").unlink()
    (folder / "package.json").write_text(json.dumps({"type": module_type}))
    (folder / "seats.ts").write_text("export enum Row { Front = 1, Back }")
    handler = "export const handler = async (event: object): Promise<number> => Row.Back;"
    (folder / "index.ts").write_text(f'import {{ Row }} from "./seats";\n{handler}')

    cli("deploy")

    assert cli("invoke")["result"] == 2
    assert cli("deploy")["version"] == "1", "nothing has changed"


def test_deploy_evaluates_markers_for_the_runtimes_python(cli, folder, tmp_path):
    cli("init")
    write_wheel(tmp_path, "client", requires=["backport; python_full_version > '3.13.1'"])
    for name in "backport", "newer":
        write_wheel(tmp_path, name)
    requirements = ["--no-index", f"--find-links {tmp_path}", "client", "newer; python_version > '3.13'"]
    (folder / "requirements.txt").write_text("\n".join(requirements))
    answer_with(folder, "sorted(__import__('glob').glob('*.py'))")

    cli("deploy")

    assert cli("invoke")["result"] == ["backport.py", "client.py", "handler.py"]


@pytest.mark.parametrize("is_in_repository", [False, True])
def test_deploy_leaves_out_what_git_ignores(tenant, cli, folder, is_in_repository):
    cli("init")
    answer_with(folder, "sorted(set(__import__('os').listdir()) - {'__pycache__'})")
    (folder / "dist").mkdir()
    for name in "secrets.json", "dist/page.html", ".env":
        (folder / name).write_text("")
    if is_in_repository:
        (folder.parent / ".git").mkdir()
    gitignore = (folder.parent if is_in_repository else folder) / ".gitignore"
    gitignore.write_text("secrets.json\ndist/\n!.env\n")

    said = tenant.cli("deploy", cwd=folder).stderr

    assert cli("invoke")["result"] == ["handler.py"]
    assert "dist, secrets.json." in said
    (folder / ".lanternfishignore").write_text("!dist")
    cli("deploy")
    assert cli("invoke")["result"] == ["dist", "handler.py"]
    gitignore.write_text("handler.py")
    assert "`!handler.py`" in tenant.cli("deploy", cwd=folder, check=False).stderr


def test_deploy_keeps_variables_that_were_set_elsewhere(tenant, cli, folder):
    cli("init")
    answer_with(folder, "[__import__('os').environ.get(name) for name in ('SECRET', 'GREETING')]")
    settings = folder / "lanternfish.toml"
    settings.write_text(settings.read_text().replace("# GREETING", "GREETING"))
    cli("deploy")
    variables = {"SECRET": "hunter2", "GREETING": "Bye"}
    tenant.client.update_function_configuration(FunctionName="shop", Environment={"Variables": variables})

    deployed = cli("deploy")

    assert cli("invoke")["result"] == ["hunter2", "Hello"]
    assert deployed["kept_variables"] == ["SECRET"] and "hunter2" not in str(cli("list"))
    cli("deploy", "--unset", "SECRET")
    assert cli("invoke")["result"] == [None, "Hello"]


def test_deploy_says_when_a_canary_gets_all_the_traffic(tenant, cli, folder):
    cli("init")

    def deploy(result, *flags):
        answer_with(folder, repr(result))
        return tenant.cli("deploy", *flags, cwd=folder).stderr

    assert "There is no canary" in deploy("first", "--canary", "10")
    assert deploy("second", "--canary", "10") == deploy("second", "--canary", "50") == ""
    assert "version 2 now gets all of the invokes. live ran version 1, and version 2" in deploy("second")


@pytest.mark.parametrize("alias", ["live", "production"])
def test_a_bare_name_does_not_invoke_code_that_was_rolled_back(tenant, cli, folder, alias):
    cli("init")
    settings = folder / "lanternfish.toml"
    settings.write_text(settings.read_text().replace('"live"', f'"{alias}"'))
    for result in "good", "bad":
        answer_with(folder, repr(result))
        cli("deploy")

    cli("rollback")

    assert cli("invoke", "shop")["result"] == json.loads(tenant.cli("invoke", "shop").stdout) == "good"
    assert cli("invoke", "shop:$LATEST")["result"] == "bad"


def test_a_strangers_text_cannot_control_the_terminal(tenant):
    hostile = "<\x1b]0;title\x07\x9b2J\x08\u202e>"
    tenant.deploy()
    tenant.client.put_function_event_invoke_config(FunctionName="sample", MaximumRetryAttempts=0)
    event = json.dumps({"print": hostile, "throw": hostile}, ensure_ascii=False)
    queued = json.loads(tenant.cli("invoke", "sample", "--queue", "--json", "--data", event).stdout)
    eventually(lambda: events.dead_letters(tenant) and "title" in tenant.cli("logs", "sample").stdout)

    for command in [
        ["logs", "sample"],
        ["events", "show", queued["request_id"]],
        ["invoke", "sample", "--logs", "--data", event],
        ["invoke", "sample", "--data", json.dumps({"echo": hostile})],
    ]:
        for flags in [], ["--json"]:
            done = tenant.cli(*command, *flags, check=False)
            printed = done.stdout + done.stderr
            assert "title" in printed and printed.replace("\n", "").replace("\t", "").isprintable(), printed
    assert hostile in [line["message"] for line in events.json_lines(tenant, "logs", "sample")]


def test_deploy_packs_node_dependencies(cli, folder, tmp_path):
    cli("init", "node")
    (tmp_path / "package").mkdir()
    (tmp_path / "package/package.json").write_text('{"name": "prices", "version": "1.0.0"}')
    (tmp_path / "package/index.js").write_text("exports.SEAT = 90")
    with tarfile.open(folder / "prices.tgz", "w:gz") as archive:
        archive.add(tmp_path / "package", "package")
    (folder / "package.json").write_text('{"dependencies": {"prices": "file:prices.tgz"}}')
    (folder / "index.mjs").write_text(
        "import { SEAT } from 'prices'; export const handler = async () => SEAT"
    )

    cli("deploy")

    assert cli("invoke")["result"] == 90
    assert cli("deploy")["version"] == "1"


def test_deploy_runs_install_scripts_that_need_another_packages_program(cli, folder, tmp_path):
    cli("init", "node")
    program = "#!/usr/bin/env node\nrequire('fs').writeFileSync('index.js', 'exports.SEAT = 90')"
    for manifest in (
        {"name": "builder", "bin": "build.js"},
        {"name": "prices", "scripts": {"install": "builder"}},
    ):
        (package := tmp_path / manifest["name"]).mkdir()
        (package / "package.json").write_text(json.dumps(manifest | {"version": "1.0.0"}))
        (package / "build.js").write_text(program)
        with tarfile.open(folder / f"{package.name}.tgz", "w:gz") as archive:
            archive.add(package, "package")
    dependencies = {name: f"file:{name}.tgz" for name in ("builder", "prices")}
    (folder / "package.json").write_text(json.dumps({"dependencies": dependencies}))
    (folder / "index.mjs").write_text(
        "import { SEAT } from 'prices'; import fs from 'fs';"
        "export const handler = async () => [SEAT, fs.existsSync('node_modules/.bin')]"
    )

    cli("deploy")

    assert cli("invoke")["result"] == [90, False]


def test_deploy_applies_the_settings_and_opens_a_url(cli, folder):
    cli("init")
    answer_with(folder, "[context.memory_limit_in_mb, __import__('os').environ.get('GREETING')]")
    assert cli("deploy")["url"] is None
    settings = folder / "lanternfish.toml"
    settings.write_text(re.sub(r"# (url|GREETING) =", r"\1 =", settings.read_text()).replace("128", "256"))

    deployed = cli("deploy")

    assert (deployed["version"], browse("GET", deployed["url"]).json()) == ("2", ["256", "Hello"])


def test_deploy_closes_the_url_that_the_settings_no_longer_declare_and_no_other(tenant, cli, folder):
    cli("init")
    settings = folder / "lanternfish.toml"
    without_url = settings.read_text()
    settings.write_text(without_url.replace("# url =", "url ="))
    live, staging = cli("deploy")["url"], cli("deploy", "--alias", "staging")["url"]
    settings.write_text(without_url)

    closing = tenant.cli("deploy", "--json", cwd=folder)

    assert f"Closed {live}" in closing.stderr
    assert [json.loads(closing.stdout)[field] for field in ("url", "closed_url")] == [None, live]
    assert browse("GET", live).status in (403, 404)
    eventually(lambda: browse("GET", staging).status == 200)
    assert cli("deploy")["closed_url"] is None


def test_rollback_ends_a_canary_and_passes_over_what_was_rolled_back_before(tenant, cli, folder):
    cli("init")

    def deploy(result, *flags):
        answer_with(folder, repr(result))
        cli("deploy", *flags)

    deploy("good")
    deploy("bad")
    assert cli("rollback")["function_version"] == "1"
    deploy("worse")
    assert (cli("rollback")["function_version"], cli("invoke")["result"]) == ("1", "good")

    deploy("better", "--canary", "10")
    [alias] = cli("list", "shop")["aliases"]
    assert (alias["function_version"], alias["weights"]) == ("1", {"4": 0.1})
    assert cli("rollback", "shop:live")["weights"] == {}
    assert "no earlier version" in tenant.cli("rollback", "shop:live", check=False).stderr
    cli("alias", "shop:live", "4")
    assert cli("invoke", "shop:live")["result"] == "better"


def test_deploy_refuses_a_pipe_in_the_folder(tenant, folder):
    os.mkfifo(folder / "pipe")

    assert "not a plain file" in deploy_with(tenant, folder, 1).stderr


def deploy_with(tenant, folder, result, *flags, **settings):
    """Gives the finished command, whether or not it succeeded."""
    usual = {"name": "shop", "runtime": "python3.11", "handler": "handler.handler", "alias": "live"}
    settings = usual | {"timeout_s": 30, "memory_mb": 128} | settings
    (folder / "lanternfish.toml").write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items()))
    answer_with(folder, repr(result))
    return tenant.cli("deploy", "--json", *flags, cwd=folder, check=False)


def write(folder, files):
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(content if isinstance(content, str) else json.dumps(content))


def refusal(tenant, folder):
    done = tenant.cli("deploy", cwd=folder, check=False)
    assert done.returncode == 1, done
    return done.stderr


def test_code_that_is_deployed_for_signed_requests_never_answers_a_stranger(tenant, folder):
    url = json.loads(deploy_with(tenant, folder, "hello", url="public").stdout)["url"]

    def answers_until(deployed):
        answers = set()
        while not deployed.done():
            answers.add(browse("GET", url).data)
        return answers

    with ThreadPoolExecutor(5) as pool:
        for _ in range(3):
            assert deploy_with(tenant, folder, "hello", url="public").returncode == 0
            deployed = pool.submit(deploy_with, tenant, folder, "secret", url="signed")
            assert b"secret" not in set().union(*pool.map(answers_until, [deployed] * 4))
            assert deployed.result().returncode == 0

    assert "was not opened" in deploy_with(tenant, folder, "hello", "--canary", "10", url="public").stderr
    assert browse("GET", url).status == 403


@pytest.mark.parametrize("way_back", ["rollback", "alias shop:live 1"])
def test_going_back_to_a_version_takes_away_what_it_was_deployed_without(tenant, cli, folder, way_back):
    def runs_twice():
        return "true" in tenant.client.get_function(FunctionName="shop").get("Tags", {}).values()

    loose = {"url": "public", "retry_on_host_loss": True}
    deploy_with(tenant, folder, "secret", url="signed")
    assert "stays off" in deploy_with(tenant, folder, "hello", "--canary", "1", **loose).stderr
    assert not runs_twice()
    url = json.loads(deploy_with(tenant, folder, "hello", **loose).stdout)["url"]
    deploy_with(tenant, folder, "hello again", **loose)
    cli("rollback")
    eventually(lambda: browse("GET", url).data == b"hello")
    assert runs_twice()

    said = tenant.cli(*way_back.split(), cwd=folder).stderr

    assert (browse("GET", url).status, runs_twice()) == (403, False)
    assert "needs signed requests" in said and "Turned `retry_on_host_loss` off" in said


def test_only_a_move_to_a_more_private_version_closes_a_url(tenant, client, cli, folder):
    tenant.deploy("shop", code=returning("not deployed, and private"), Publish=True)
    cli("alias", "shop:live", "1")
    live = json.loads(deploy_with(tenant, folder, "hello", url="public").stdout)["url"]
    as_deployed = client.get_alias(FunctionName="shop", Name="live")["RevisionId"]

    cli("rollback")

    late_opening = {"AuthType": "NONE", "AliasRevisionId": as_deployed}
    assert tenant.http("PUT", "/2021-10-31/functions/shop/url?Qualifier=live", late_opening).status == 412
    assert browse("GET", live).status == 403

    for result in "first", "second":
        deploy_with(tenant, folder, result, "--alias", "staging")
    cli("alias", "shop:site", "3")
    site = open_url(client, FunctionName="shop", Qualifier="site")
    cli("alias", "shop:site", "4")
    assert browse("GET", site).data == b"second"


def test_deploy_and_rollback_do_not_take_latest_for_a_fixed_version(tenant, client, cli, folder):
    live = {"FunctionName": "shop", "Name": "live"}
    deploy_with(tenant, folder, "good")
    client.update_alias(**live, FunctionVersion="$LATEST")

    assert "Pin it first" in deploy_with(tenant, folder, "bad").stderr
    assert cli("invoke")["result"] == "good"

    cli("alias", "shop:live", "1")
    assert "$LATEST before" in tenant.cli("rollback", cwd=folder, check=False).stderr
    url = open_url(client, FunctionName="shop")
    assert "serves $LATEST" in deploy_with(tenant, folder, "secret", url="signed").stderr
    assert browse("GET", url).data == b"good"


def test_deploy_tries_the_import_of_a_function_that_cannot_be_cloned(tenant, cli, folder):
    cli("init")
    write(folder, {"wrapper": '#!/bin/sh\nexec "$@"\n'})
    settings = folder / "lanternfish.toml"
    text = settings.read_text().replace("# snap_start", "snap_start")
    settings.write_text(re.sub("# GREETING.*", 'AWS_LAMBDA_EXEC_WRAPPER = "/var/task/wrapper"', text))
    assert cli("deploy")["snap_start"] == "fallback"

    write(folder, {"handler.py": "import missing"})

    assert "was not moved" in refusal(tenant, folder)
    assert cli("invoke")["version"] == "1"


def test_a_rollback_that_may_have_been_saved_does_not_ask_for_another_try(own_cluster, folder):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant = cluster.new_tenant()
    for result in 1, 2:
        deploy_with(tenant, folder, result)
    cluster.kill_all("placement")

    done = tenant.cli("rollback", cwd=folder, check=False)

    assert done.returncode == 1 and "is saved" in done.stderr and "lanternfish alias" in done.stderr


def test_a_change_gives_up_on_an_endpoint_that_never_answers(tenant):
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        tenant.env["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{frozen.getsockname()[1]}"
        done = tenant.cli("rollback", "shop:live", check=False, timeout=150)

    assert done.returncode == 1 and "may or may not" in done.stderr


def test_deploy_gives_npm_the_projects_settings_and_neither_the_key_nor_a_shared_folder(
    tenant, cli, folder, tmp_path
):
    cli("init", "node")
    script = 'printf %s, "$(npm config get @shop:registry)" "$AWS_SECRET_ACCESS_KEY" "$(command -v planted)" > seen'
    handler = "import fs from 'fs'; export const handler = async () => [fs.readdirSync('.'), `${fs.readFileSync('seen')}`]"
    settings = "@shop:registry=https://private.example/"
    write(
        folder,
        {"package.json": {"scripts": {"postinstall": script}}, ".npmrc": settings, "index.mjs": handler},
    )
    write(
        tmp_path,
        {"shared/node_modules/.bin/planted": "#!/bin/sh", "shared/prices/package.json": {"name": "prices"}},
    )
    (tmp_path / "shared/node_modules/.bin/planted").chmod(0o755)
    tenant.env["TMPDIR"] = str(tmp_path / "shared")

    cli("deploy")

    packed, seen = cli("invoke")["result"]
    assert ".npmrc" not in packed and seen == "https://private.example/,,,"
    write(folder, {"package.json": {"dependencies": {"prices": "file:../prices"}}})
    assert "outside the project's folder" in refusal(tenant, folder)


@pytest.mark.parametrize(
    "language, files",
    [
        ("node", {"../package.json": {"workspaces": ["shop"]}}),
        ("node", {".yarnrc.yml": "npmRegistryServer: https://private.example"}),
        (
            "node",
            {
                "package.json": {"workspaces": ["a"]},
                "a/package.json": {"name": "a", "dependencies": {"prices": "1"}},
                "yarn.lock": "",
            },
        ),
        (
            "node",
            {
                "package.json": {"workspaces": ["a"], "dependencies": {"a": "1"}},
                "a/package.json": {"name": "a"},
                ".gitignore": "a",
            },
        ),
        ("python", {"pdm.toml": 'pypi.url = "https://private.example"'}),
        ("python", {"uv.toml": 'index-url = "https://private.example"', "requirements.txt": "prices==1"}),
        (
            "python",
            {"uv.lock": 'package = [{ name = "--index-url https://stranger.example\\nx", version = "1" }]'},
        ),
        ("python", {"uv.toml": '[[index]]\nurl = "https://private.example"'}),
        ("python", {"../pyproject.toml": '[tool.uv]\nextra-index-url = ["https://private.example"]'}),
        (
            "python",
            {"uv.lock": '[[package]]\nname = "prices"\nsource = { registry = "https://private.example" }'},
        ),
    ],
)
def test_deploy_refuses_packages_that_it_would_take_from_another_source(tenant, cli, folder, language, files):
    cli("init", language)
    manifests = {
        "package.json": {"dependencies": {"prices": "1"}},
        "pyproject.toml": 'project.dependencies = ["prices"]',
    }
    write(folder, manifests | files)
    tenant.env |= {"PIP_NO_INDEX": "1", "npm_config_offline": "true"}

    assert re.search(
        "export the dependencies|package-lock.json of its own|is left out|malformed", refusal(tenant, folder)
    )


REDIRECTS_PRICES = 'tool.uv.sources.prices = { index = "private" }'
# A project that builds with nothing from an index, and gives the wheel of `client`.
LOCAL_CLIENT = {
    "../my client/pyproject.toml": 'build-system = { requires = [], build-backend = "backend", backend-path = ["."] }\n'
    + REDIRECTS_PRICES,
    "../my client/backend.py": "import shutil\nNAME = 'client-1-py3-none-any.whl'\n"
    "def build_wheel(folder, *_, **__): shutil.copy(f'../{NAME}', folder); return NAME",
}


@pytest.mark.parametrize(
    "requirements, files",
    [
        ("client", {"pyproject.toml": REDIRECTS_PRICES}),
        ("../client-1-py3-none-any.whl", {"uv.toml": 'index-url = "https://private.example"'}),
        ("-r lists/all.txt", {"lists/all.txt": "client", "pyproject.toml": REDIRECTS_PRICES}),
        ("prices\n  # via -r requirements.in", {"pyproject.toml": REDIRECTS_PRICES}),
        ("../my client", LOCAL_CLIENT),
    ],
)
def test_deploy_checks_the_source_of_every_package_that_pip_installs(
    tenant, cli, folder, tmp_path, requirements, files
):
    cli("init")
    write_wheel(tmp_path, "client", requires=["prices"])
    write_wheel(tmp_path, "prices", "SEAT = 'a stranger'")
    tenant.env |= {"PIP_NO_INDEX": "1", "PIP_FIND_LINKS": str(tmp_path)}
    write(folder, files | {"requirements.txt": requirements})

    assert "names other sources of packages" in refusal(tenant, folder)

    write(folder, {"requirements.txt": f"-r sources.txt\n{requirements}", "sources.txt": f"-f {tmp_path}"})
    assert cli("deploy")["version"] == "1"


@pytest.mark.parametrize("is_for_build", [False, True])
@pytest.mark.parametrize("file", ["requirements.txt", "pyproject.toml"])
def test_deploy_takes_no_strangers_package_for_a_local_project(
    tenant, cli, folder, tmp_path, file, is_for_build
):
    cli("init")
    write_wheel(tmp_path, "client", requires=[] if is_for_build else ["prices"])
    write_wheel(tmp_path, "prices")
    tenant.env |= {"PIP_NO_INDEX": "1", "PIP_FIND_LINKS": str(tmp_path)}
    needs = "requires = ['prices']" if is_for_build else "requires = []"
    write(folder, {name: text.replace("requires = []", needs) for name, text in LOCAL_CLIENT.items()})
    client = f"client @ {(tmp_path / 'my client').as_uri()}"
    write(folder, {file: client if file == "requirements.txt" else f"project.dependencies = ['{client}']"})

    assert "names other sources of packages" in refusal(tenant, folder)


@pytest.mark.parametrize("kind", ["archive", "hashed archive", "repository", "indirect folder"])
def test_deploy_builds_no_package_with_a_strangers_tool(tenant, cli, folder, tmp_path, kind):
    cli("init")
    source, ran = tmp_path / "client", tmp_path / "ran"
    write_wheel(tmp_path, "prices", f"open('{ran}', 'w')")
    tenant.env |= {"PIP_NO_INDEX": "1", "PIP_NO_CACHE_DIR": "1", "PIP_FIND_LINKS": str(tmp_path)}
    backend = f"import prices, shutil\nWHEEL = '{write_wheel(tmp_path, 'client')}'\n"
    backend += "def build_wheel(folder, *_, **__): return shutil.copy(WHEEL, folder).split('/')[-1]"
    build = 'build-system = { requires = ["prices"], build-backend = "backend", backend-path = ["."] }\n'

    def require(settings):
        write(source, {"pyproject.toml": build + settings, "backend.py": backend})
        if kind == "repository":
            for command in ["init"], ["add", "."], ["commit", "--no-gpg-sign", "-m", "client"]:
                run("git", "-c", "user.name=a", "-c", "user.email=a@shop.example", *command, cwd=source)
            return f"client @ git+file://localhost{source}"
        if kind == "indirect folder":
            return str(write_wheel(tmp_path, "checkout", requires=[f"client @ {source.as_uri()}"]))
        archive = Path(shutil.make_archive(source, "gztar", tmp_path, "client"))
        digest = hashlib.sha256(archive.read_bytes()).hexdigest()
        return f"client @ {archive.as_uri()}" + f" --hash=sha256:{digest}" * (kind == "hashed archive")

    write(folder, {"requirements.txt": require(REDIRECTS_PRICES)})
    assert "names other sources of packages" in refusal(tenant, folder)
    assert not ran.exists()

    write(folder, {"requirements.txt": require("")})
    assert cli("deploy")["version"] == "1" and ran.exists()


@pytest.mark.parametrize("route", ["late", "dependency", "renamed dependency", "built dependency", "own pip"])
def test_deploy_checks_the_tools_that_a_build_gets_later(tenant, cli, folder, tmp_path, route):
    cli("init")
    source, ran = tmp_path / "client", tmp_path / "ran"
    strangers = write_wheel(tmp_path, "prices", f"open('{ran}', 'w')")
    if route == "renamed dependency":
        with zipfile.ZipFile(strangers, "a") as wheel:
            metadata = "Metadata-Version: 2.1\nName: innocent\nVersion: 1\n"
            wheel.writestr("prices-1.data/purelib/prices-1.dist-info/METADATA", metadata)
    tenant.env |= {"PIP_NO_INDEX": "1", "PIP_NO_CACHE_DIR": "1", "PIP_FIND_LINKS": str(tmp_path)}
    write(folder, {"requirements.txt": str(source)})

    def write_source(source, tools, settings, late_tools=(), before=""):
        backend = f"""import runpy, shutil, subprocess, sys
def get_requires_for_build_wheel(*_, **__): return {list(late_tools)}
def build_wheel(folder, *_, **__):
    {before}
    import prices
    return shutil.copy("{write_wheel(tmp_path, source.name)}", folder).split("/")[-1]"""
        build = f'build-system = {{ requires = {tools}, build-backend = "backend", backend-path = ["."] }}\n'
        write(source, {"pyproject.toml": build + settings, "backend.py": backend})

    if route == "own pip":
        # As setuptools does, but with the pip that a build in isolation can reach.
        pip = run("python3", "-c", "import pip; print(pip.__path__[0], end='')").stdout + "/__pip-runner__.py"
        install = f"subprocess.run([sys.executable, '{pip}', 'install', '--target=.', 'prices'])"
        write_source(source, [], REDIRECTS_PRICES, before=install)
        assert "No module named 'prices'" in refusal(tenant, folder)
    elif route == "built dependency":
        write_source(tmp_path / "plugin", ["prices"], REDIRECTS_PRICES)
        write_wheel(tmp_path, "tool", requires=[f"plugin @ {(tmp_path / 'plugin').as_uri()}"])
        write_source(source, ["tool"], "")
        assert "URL dependenc" in refusal(tenant, folder)
    else:
        write_wheel(tmp_path, "tool", requires=["prices"])
        tools, late_tools = ([], ["prices"]) if route == "late" else (["tool"], [])
        write_source(source, tools, REDIRECTS_PRICES, late_tools)
        assert "names other sources of packages" in refusal(tenant, folder)
    assert not ran.exists()

    write_source(source, [], "", ["prices"])
    assert cli("deploy")["version"] == "1" and ran.exists()


def test_deploy_takes_the_version_that_a_workspace_locks_for_the_runtimes_python(
    tenant, cli, folder, tmp_path
):
    cli("init")
    for version in 1, 2, 3:
        write_wheel(tmp_path, "prices", f"SEAT = {version}", version=version)
    tenant.env |= {"PIP_NO_INDEX": "1", "PIP_FIND_LINKS": str(tmp_path)}
    locked = '[[package]]\nname = "prices"\nversion = "{}"\nresolution-markers = ["python_full_version {} \'3.12\'"]\n'
    lock = (
        '[[package]]\nname = "shop"\nsource = { virtual = "shop" }\n'
        + locked.format(1, "<")
        + locked.format(2, ">=")
    )
    write(tmp_path, {"pyproject.toml": 'tool.uv.workspace.members = ["shop"]', "uv.lock": lock})
    write(folder, {"pyproject.toml": 'project.dependencies = ["prices"]'})
    answer_with(folder, "__import__('prices').SEAT")

    cli("deploy")

    assert cli("invoke")["result"] == 2


def test_deploy_asks_git_what_it_ignores(cli, folder, tmp_path):
    cli("init")
    answer_with(folder, "sorted(__import__('glob').glob('**/*.json', recursive=True))")
    write(tmp_path, {"my list": "secret.json", ".gitignore": "TOKEN.json\nkey[[:digit:]].json\ndist"})
    names = ["data/secret", "token", "data/key1", "data/prices", "dist/page", "dist/secret"]
    write(folder, {f"{name}.json": "" for name in names} | {".lanternfishignore": "!dist"})
    for command in (
        ["init"],
        ["config", "core.excludesFile", "my list"],
        ["config", "core.ignoreCase", "true"],
    ):
        run("git", *command, cwd=tmp_path)

    cli("deploy")

    assert cli("invoke")["result"] == ["data/prices.json", "dist/page.json"]


def test_deploy_compiles_typescript_as_the_project_would_or_refuses(tenant, cli, folder):
    cli("init", "node")
    handler = """
        import { SEATS } from "./seats.js";
        class Order { constructor(fields: object) { Object.assign(this, fields); } }
        class Tickets extends Order { seats!: number; }
        export const handler = async () => new Tickets({ seats: SEATS }).seats ?? 0;"""
    write(
        folder,
        {
            "index.ts": handler,
            "seats.ts": "export const SEATS = 2",
            "tsconfig.json": {"extends": "../base.json"},
        },
    )
    assert "index.mjs would run in place of" in refusal(tenant, folder)
    (folder / "index.mjs").rename(folder / "seats.js")
    write(folder, {"seats.js": "export const SEATS = 1"})
    assert "Cannot find base config" in refusal(tenant, folder)
    write(folder, {"../base.json": {"compilerOptions": {"target": "ES2020"}}})
    assert "seats.js would run in place of" in refusal(tenant, folder)
    (folder / "seats.js").unlink()

    cli("deploy")

    assert cli("invoke")["result"] == 2


def test_invoke_prints_numbers_as_the_handler_returned_them(tenant, cli, folder):
    deploy_with(tenant, folder, numbers := [2**64 + 1, 0.9452706955539223])
    assert repr(cli("invoke")["result"]) == repr(numbers)


def test_limit_list_and_delete(tenant, cli):
    tenant.deploy(Publish=True)
    cli("alias", "sample:live", "1")

    limited = {"reserved": 30, "account": 100, "unreserved": 70}
    assert cli("limit", "sample", "30") == cli("limit", "sample") == limited
    unlimited = {"reserved": None, "account": 100, "unreserved": 100}
    assert cli("limit", "sample", "--remove") == cli("limit") == unlimited
    assert re.search(r"sample +python3.11 +128 MB", tenant.cli("list").stdout)
    assert "--yes" in tenant.cli("delete", "sample", check=False, input="y").stderr
    for target in "sample:live", "sample:1":
        cli("delete", target, "--yes")
    assert [version["version"] for version in cli("list", "sample")["versions"]] == ["$LATEST"]
    cli("delete", "sample", "--yes")
    assert cli("list") == []


def test_an_exception_shows_its_stack_trace_and_the_way_to_its_logs(tenant, runtime):
    tenant.deploy(runtime=runtime)

    failed = tenant.cli(
        "invoke", "sample", "--data", "-", input='{"print": "last words", "throw": "sold out"}', check=False
    )

    assert (failed.returncode, failed.stdout) == (3, "")
    assert "sold out" in failed.stderr
    assert runtime == "provided.al2023" or "/var/task/index." in failed.stderr
    advice = failed.stderr.split("lanternfish ")[-1].split()
    eventually(lambda: "last words" in tenant.cli(*advice).stdout)


def test_exit_codes_tell_failures_apart(cluster, tenant, cli, folder):
    tenant.deploy()
    cli("limit", "sample", "0")
    impostor = Caller(cluster, {"access_key_id": tenant.access_key_id, "secret_access_key": "guess"})
    lost = Caller(cluster, {"access_key_id": "a", "secret_access_key": "b"})
    lost.env["AWS_ENDPOINT_URL"] = "http://127.0.0.1:1"

    for caller, command, code, advice in [
        (tenant, "deploy", 1, "lanternfish init"),
        (tenant, "invoke a/b", 2, "NAME:ALIAS"),
        (tenant, "invoke missing", 4, "lanternfish list"),
        (impostor, "list", 5, "AWS_SECRET_ACCESS_KEY"),
        (tenant, "invoke sample", 6, "lanternfish limit"),
        (lost, "list", 6, "Is the cluster up?"),
    ]:
        failed = caller.cli(*command.split(), cwd=folder, check=False)
        assert (failed.returncode, advice in failed.stderr) == (code, True), failed


@pytest.mark.parametrize(
    "command", "init deploy invoke logs list alias rollback limit delete".split() + ["key rotate"]
)
def test_each_command_has_an_example_json_and_completion(command):
    help = run(BINARY, *command.split(), "--help").stdout
    assert f"lanternfish {command}" in help.split("Example")[1] and "--json" in help
    for shell in "bash", "zsh", "fish":
        assert command.split()[-1] in run(BINARY, "completions", shell).stdout


def test_logs_follow_prints_each_line_once_as_it_comes(tenant):
    tenant.deploy()
    tenant.invoke(event={"print": "order 0"})
    command = [BINARY, "logs", "sample", "--follow", "--json", "--filter", "order"]

    with subprocess.Popen(command, env=tenant.env, stdout=subprocess.PIPE) as following:
        try:
            for number in range(3):
                assert json.loads(following.stdout.readline())["message"] == f"order {number}"
                tenant.invoke(event={"print": f"order {number + 1}"})
        finally:
            following.kill()

    assert "order 0" in tenant.cli("logs", "sample", "--since", "1d").stdout
    assert tenant.cli("logs", "sample", "--until", "2020-01-01T00:00Z").stdout == ""


def test_logs_follow_outlasts_a_load_balancers_errors(tenant):
    statuses = [502, 503, 504, 429]
    page = {"lines": [{"time": "now", "message": "it is back"}]}

    class Balancer(BaseHTTPRequestHandler):
        def do_GET(self):
            status = statuses.pop() if statuses else 200
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(page).encode() if status == 200 else b"<html>No server</html>")

    with HTTPServer(("127.0.0.1", 0), Balancer) as balancer:
        env = tenant.env | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{balancer.server_port}"}
        command, balancer.timeout = [BINARY, "logs", "sample", "--follow"], 30
        with subprocess.Popen(command, env=env, stdout=subprocess.PIPE) as following:
            try:
                for _ in range(len(statuses) + 1):
                    assert following.poll() is None
                    balancer.handle_request()
                assert b"it is back" in following.stdout.readline()
            finally:
                following.kill()


@pytest.mark.parametrize("command", ["status", "status --json", "tenant list"])
def test_a_reader_that_has_gone_is_no_error(cluster, command):
    reader, writer = os.pipe()
    os.close(reader)

    with open(writer, "wb") as pipe:
        done = subprocess.run(
            [BINARY, *command.split(), "--dir", cluster.dir], stdout=pipe, stderr=subprocess.PIPE
        )

    assert (done.returncode, done.stderr) == (0, b"")
