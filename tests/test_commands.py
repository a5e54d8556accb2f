"""The commands that tenants use."""

import json
import os
import re
import subprocess
import tarfile

import pytest
from harness import BINARY, ROOT, Caller, browse, events, eventually, run, zip_of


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
    write_wheel(tmp_path, "client", requires=["backport; python_full_version < '3.13.1'"])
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


@pytest.mark.parametrize("command", ["status", "status --json", "tenant list"])
def test_a_reader_that_has_gone_is_no_error(cluster, command):
    reader, writer = os.pipe()
    os.close(reader)

    with open(writer, "wb") as pipe:
        done = subprocess.run(
            [BINARY, *command.split(), "--dir", cluster.dir], stdout=pipe, stderr=subprocess.PIPE
        )

    assert (done.returncode, done.stderr) == (0, b"")
