"""`deploy` ships what the project's files say now, whatever was deployed, built or installed before."""

import json
import os
import random
import shutil

import pytest
from harness import at_once, known_bug, run, skip_unless, symptom
from test_commands import answer_with, cli, deploy_with, folder, refusal, write  # noqa: F401
from test_deploy import deployed, index, publish  # noqa: F401

# ruff: noqa: F811

SETUPTOOLS = '[build-system]\nrequires = ["setuptools"]\n[project]\nname = "{}"\nversion = "1"\n'
DEPENDS = '[project]\nname = "shop"\nversion = "1"\ndependencies = ["prices"]\n'


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("line", ["-e ../common", "common @ {uri}", "../common[all]; os_name == 'posix'"])
def test_a_second_deploy_ships_what_a_first_would(client, cli, folder, tmp_path, line):
    cli("init")
    common, draw, files = tmp_path / "common", random.Random(line), {}
    write(folder, {"requirements.txt": line.format(uri=common.as_uri())})

    def deploy():
        write(common, files | {"pyproject.toml": SETUPTOOLS.format("common")})
        before = contents(tmp_path)
        cli("deploy")
        assert contents(tmp_path) == before
        return client.get_function_configuration(FunctionName="shop:live")["CodeSha256"]

    hashes = set()
    for edit in range(3):
        shutil.rmtree(common / "src", ignore_errors=True)
        names = draw.sample(["prices.py", "prices/__init__.py", "seats.py", "seats/rows.py", "tax.py"], 2)
        files = {f"src/common/{name}": f"EDIT = {edit}" for name in names}
        hashes.add(again := deploy())
    shutil.rmtree(common)

    assert len(hashes) == 3 and deploy() == again


@pytest.mark.parametrize("line", ["../common", "../outer"])
def test_what_an_earlier_build_left_in_a_package_is_not_shipped(cli, folder, tmp_path, line):
    cli("init")
    common = {"pyproject.toml": SETUPTOOLS.format("common"), "src/prices.py": "SEAT = 80"}
    write(tmp_path / "common", common | {"build/lib/prices/__init__.py": "SEAT = 100"})
    needs = f'dependencies = ["common @ {(tmp_path / "common").as_uri()}"]'
    write(tmp_path / "outer", {"pyproject.toml": SETUPTOOLS.format("outer") + needs})
    write(folder, {"requirements.txt": line})
    answer_with(folder, "__import__('prices').SEAT")

    assert deployed(cli) == 80


def test_a_packages_build_can_read_what_lies_around_it(cli, folder, tmp_path):
    cli("init")
    setup = "import setuptools; setuptools.setup(name='common', version=open('../VERSION').read())"
    write(tmp_path, {"VERSION": "7", "common/setup.py": setup, "shop/requirements.txt": "../common"})
    answer_with(folder, "__import__('importlib.metadata').metadata.version('common')")

    assert deployed(cli) == "7"


@pytest.mark.parametrize("leftover", ["prices.py", "prices/__init__.py", "prices-1.dist-info/METADATA"])
def test_the_projects_old_copy_of_a_package_is_refused(tenant, cli, folder, index, leftover):
    publish(index, "2")
    write(folder, {leftover: "SEAT = '1'"})

    assert f"{leftover} clashes" in refusal(tenant, folder)

    (folder / leftover).unlink()
    write(folder, {"prices.py": "SEAT = '2'"})
    assert deployed(cli) == "2"


@pytest.mark.parametrize(
    "name, text",
    [
        ("pdm.lock", '[[package]]\nname = "prices"\nversion = "2"\ngit = "file:///prices"\nrevision = "abc"'),
        ("pdm.lock", '[[package]]\nname = "prices"\nversion = "2"\npath = "../prices"'),
        ("pylock.toml", '[[packages]]\nname = "prices"\nversion = "1"'),
        ("Pipfile.lock", '{"default": {"prices": {"version": "==1"}}}'),
    ],
)
def test_a_lock_that_cannot_be_obeyed_is_named(tenant, folder, index, name, text):
    publish(index, "2")
    (folder / "requirements.txt").unlink()
    write(folder, {"pyproject.toml": DEPENDS, name: text})

    assert name in refusal(tenant, folder)


def test_a_workspaces_lock_of_another_owner_is_named(tenant, folder, index, tmp_path):
    skip_unless(os.geteuid() == 0, "only root can give a folder away")
    publish(index, "2")
    (folder / "requirements.txt").unlink()
    write(folder, {"pyproject.toml": DEPENDS})
    lock = '[[package]]\nname = "prices"\nversion = "1"'
    write(tmp_path, {"pyproject.toml": '[tool.uv.workspace]\nmembers = ["shop"]', "uv.lock": lock})
    os.chown(tmp_path, 1000, 1000)

    assert "uv.lock is not trusted" in refusal(tenant, folder)


@pytest.fixture
def pack(cli, folder, tmp_path):
    """Packs `prices` into a Node project that answers with its price, and gives the file's name."""
    cli("init", "node")
    for path in folder.glob("*js"):
        path.write_text("import price from 'prices'\nexport const handler = async () => price")
    write(folder, {"package.json": {"name": "shop", "type": "module"}})

    def pack(price, name="prices", **manifest):
        source = f"#!/usr/bin/env node\nmodule.exports = {price}"
        write(
            tmp_path / name,
            {"package.json": {"name": name, "version": "1.0.0"} | manifest, "index.js": source},
        )
        return "./" + run("npm", "pack", tmp_path / name, cwd=folder).stdout.strip()

    return pack


def test_a_tarball_that_was_packed_again_is_not_taken_from_npms_cache(tenant, cli, folder, pack):
    run("npm", "install", pack(100), cwd=folder)
    assert deployed(cli) == 100

    tarball = pack(80)

    assert f"run `npm install {tarball}`" in refusal(tenant, folder)
    run("npm", "install", tarball, cwd=folder)
    assert deployed(cli) == 80


def test_npms_lock_must_agree_with_another_beside_it(tenant, cli, folder, pack):
    run("npm", "install", pack(100), cwd=folder)
    for name, text in [
        ("yarn.lock", '"old@npm:prices@^1.0.0", prices@1:\n  version "%s"\n'),
        ("yarn.lock", '"prices@npm:^1.0.0":\r\n  version: %s\r\n'),
        ("pnpm-lock.yaml", "packages:\n  prices@%s:\n    resolution: {}\n"),
        ("pnpm-lock.yaml", "packages:\n  /prices/%s:\n"),
        ("bun.lock", '{\n  "packages": {\n    "prices": ["prices@%s", "", {}, ""],\n  }\n}'),
    ]:
        write(folder, {name: text % "1.1.0"})
        assert name in refusal(tenant, folder)
        write(folder, {name: text % "1.0.0"})
    assert deployed(cli) == 100


def test_the_projects_own_scripts_get_their_tools_which_are_not_shipped(cli, folder, pack):
    tool = pack(
        "require('fs').writeFileSync('node_modules/prices/index.js', 'module.exports = 80')",
        "mend-prices",
        bin="index.js",
    )
    run("npm", "install", pack(100), cwd=folder)
    run("npm", "install", "--save-dev", tool, cwd=folder)
    manifest = json.loads((folder / "package.json").read_text()) | {"scripts": {"prepare": "mend-prices"}}
    write(folder, {"package.json": manifest})
    for path in folder.glob("*js"):
        path.write_text(
            "import fs from 'fs'\n" + path.read_text() + " + ' ' + fs.readdirSync('node_modules')"
        )

    assert deployed(cli) == "80 prices"


def test_a_script_beside_its_source_is_refused_wherever_it_is(tenant, cli, folder):
    cli("init", "node")
    write(folder, {"prices/index.ts": "export const price = 80", "prices/index.js": "exports.price = 100"})

    assert "prices/index.js would run in place of prices/index.ts" in refusal(tenant, folder)


def test_bundling_changes_no_modules_meaning(tenant, cli, folder):
    cli("init", "node")
    [script] = folder.glob("*js")
    script.unlink()
    handler = "import seat from './prices/seat.cjs'\nexport const handler = async () => seat()"
    write(folder, {f"{script.stem}.mts": handler, "prices/seat.cjs": "module.exports = () => __dirname"})
    assert "prices/seat.cjs uses `__dirname`" in refusal(tenant, folder)
    write(
        folder,
        {
            "prices/seat.cjs": "module.exports = (name) => { for (const it of require(name)) { console.log(it) } }"
        },
    )
    assert "prices/seat.cjs uses `require(`" in refusal(tenant, folder)

    write(folder, {"prices/seat.cjs": "module.exports = () => require('path').sep"})
    assert deployed(cli) == "/"


@pytest.mark.parametrize(
    "files",
    [
        {
            "Cargo.toml": '[package]\nname = "parts"\nedition = "2021"\n[workspace]',
            "src/lib.rs": 'pub const WORD: &str = "it was built";',
            "src/main.rs": 'fn main() { println!("{}", parts::WORD) }',
        },
        {"go.mod": "module parts\n", "main.go": 'package main\nfunc main() { println("it was built") }'},
    ],
    ids=["rust", "go"],
)
def test_a_program_is_built_and_its_sources_are_left_alone(tenant, folder, files):
    write(folder, files)

    assert "it was built" in deploy_with(tenant, folder, None, runtime="provided.al2023").stderr
    assert {name: (folder / name).read_text() for name in files} == files


def test_a_commit_of_a_local_repository_is_not_replaced_by_its_folder(cli, folder, tmp_path):
    cli("init")
    common = tmp_path / "common"
    write(common, {"pyproject.toml": SETUPTOOLS.format("common"), "prices.py": "SEAT = 80"})
    for command in "init -b main", "add .", "-c user.name=test -c user.email=test@shop.test commit -m First":
        run("git", *command.split(), cwd=common)
    write(tmp_path, {"common/prices.py": "SEAT = 1", "shop/requirements.txt": f"git+{common.as_uri()}@main"})
    answer_with(folder, "__import__('prices').SEAT")

    assert deployed(cli) == 80


def test_a_source_is_bundled_as_an_install_script_leaves_it(cli, folder, tmp_path):
    cli("init", "node")
    (folder / "index.mjs").unlink()
    handler = "import { price } from '@/price'\nimport { tax } from '../tax'\n"
    handler += "export const handler = async () => price + tax"
    manifest = {"scripts": {"prepare": "echo export const price = 80 > price.ts"}}
    write(folder, {"index.ts": handler, "price.ts": "export const price = 100", "package.json": manifest})
    settings = {"extends": "../tsconfig.base.json", "compilerOptions": {"paths": {"@/*": ["./*"]}}}
    write(
        tmp_path, {"tax.ts": "export const tax = 8", "tsconfig.base.json": {}, "shop/tsconfig.json": settings}
    )
    before = contents(tmp_path)

    assert deployed(cli) == 88
    assert cli("deploy")["version"] == "1"
    assert contents(tmp_path) == before


@pytest.mark.parametrize(
    "script",
    [
        "echo \"export * from '../sale'\" > price/index.ts",
        "ln -sf ../sale.ts price/index.ts",
        "cp sale.ts price.ts",
        "cp sale.json tsconfig.json",
    ],
)
def test_an_import_leads_where_an_install_script_has_sent_it(cli, folder, script):
    cli("init", "node")
    (folder / "index.mjs").unlink()
    files = {
        "index.ts": "import { price } from '@/price'\nexport const handler = async () => price",
        "price/index.ts": "export const price = 100",
        "sale.ts": "export const price = 80",
        "tsconfig.json": {"compilerOptions": {"paths": {"@/*": ["./*"]}}},
        "sale.json": {"compilerOptions": {"paths": {"@/price": ["./sale.ts"]}}},
        "package.json": {"scripts": {"prepare": script}},
    }
    write(folder, files)

    assert deployed(cli) == 80


def test_what_an_install_script_builds_in_a_hidden_folder_is_not_dropped(cli, folder):
    cli("init", "node")
    build = "mkdir -p .build && echo 80 > .build/price"
    handler = "import fs from 'fs'; export const handler = async () => +fs.readFileSync('.build/price')"
    write(folder, {"index.mjs": handler, ".build/price": "100", ".hooks/install.js": ""})

    write(folder, {"package.json": {"scripts": {"prepare": build}}})
    assert deployed(cli) == 80


def test_a_rust_source_that_is_put_back_with_its_old_time_is_built(tenant, folder):
    manifest = '[package]\nname = "{}"\nedition = "2021"\n'
    files = {
        "Cargo.toml": manifest.format("parts") + '[dependencies]\nwords.path = "../words"\n[workspace]',
        "src/main.rs": 'fn main() { println!("{}", words::WORD) }',
        "../words/Cargo.toml": manifest.format("words"),
    }
    write(folder, files)

    for word in "the newer word", "the older word":
        write(folder, {"../words/src/lib.rs": f'pub const WORD: &str = "{word}";'})
        os.utime(folder / "../words/src/lib.rs", (1, 1))
        assert word in deploy_with(tenant, folder, None, runtime="provided.al2023").stderr
    assert not (folder / "target").exists() and not (folder / "Cargo.lock").exists()


def test_rust_projects_of_one_name_each_ship_their_own_program(tenant, tmp_path, monkeypatch):
    monkeypatch.setenv("CARGO_TARGET_DIR", str(tmp_path / "target"))
    monkeypatch.setenv("CARGO_BUILD_TARGET", run("rustc", "--print=host-tuple").stdout.strip())
    names = ["tickets", "refunds", "seats"]
    for name in names:
        manifest = '[package]\nname = "bootstrap"\nedition = "2021"\n[workspace]'
        write(
            tmp_path / name,
            {"Cargo.toml": manifest, "src/main.rs": f'fn main() {{ println!("I sell {name}") }}'},
        )

    def deploy(number):
        return deploy_with(
            tenant, tmp_path / names[number], None, name=names[number], runtime="provided.al2023"
        )

    for name, done in zip(names, at_once(len(names), deploy), strict=True):
        assert f"I sell {name}" in done.stderr


def test_go_is_built_with_the_users_flags_for_the_workers_processor(tenant, folder, monkeypatch):
    monkeypatch.setenv("GOFLAGS", "-tags=live -ldflags=-X=main.shop=tollgate")
    monkeypatch.setenv("GOARCH", "riscv64")
    files = {
        "go.mod": "module parts\n",
        "main.go": "package main\nvar shop string\nfunc main() { println(shop, stage) }",
        "live.go": '//go:build live\n\npackage main\nconst stage = "is live"',
        "trial.go": '//go:build !live\n\npackage main\nconst stage = "is on trial"',
    }
    write(folder, files)

    assert "tollgate is live" in deploy_with(tenant, folder, None, runtime="provided.al2023").stderr


def test_a_cargo_lock_that_is_out_of_date_is_refused(tenant, folder):
    manifest = '[package]\nname = "{}"\nedition = "2021"\n[workspace]'
    write(folder, {"Cargo.toml": manifest.format("parts"), "src/main.rs": "fn main() {}"})
    run("cargo", "generate-lockfile", cwd=folder)
    lock = (folder / "Cargo.lock").read_text()
    write(folder, {"Cargo.toml": manifest.format("spares")})

    assert "Cargo.lock" in deploy_with(tenant, folder, None, runtime="provided.al2023").stderr
    assert (folder / "Cargo.lock").read_text() == lock


def test_hatch_leaves_out_what_git_ignores(cli, folder, tmp_path):
    cli("init")
    hatch = SETUPTOOLS.format("common").replace(
        '"setuptools"]', '"hatchling"]\nbuild-backend = "hatchling.build"'
    )
    sources = {"common/__init__.py": "", "common/local.py": ""}
    write(tmp_path / "common", sources | {"pyproject.toml": hatch, ".gitignore": ".cache\nlocal.py\n"})
    write(folder, {"requirements.txt": "../common"})
    answer_with(folder, "__import__('glob').glob('common/*.py')")

    assert deployed(cli) == ["common/__init__.py"]


@pytest.mark.parametrize("path", ["../common", "{tmp}/common"])
def test_packages_that_name_each_other_give_the_same_zip_each_time(cli, folder, tmp_path, path):
    cli("init")
    uri = f"pathlib.Path({path.format(tmp=tmp_path)!r}).resolve().as_uri()"
    setup = (
        f"import pathlib, setuptools; setuptools.setup(name='outer', install_requires=['common @ ' + {uri}])"
    )
    write(
        tmp_path / "common",
        {"pyproject.toml": SETUPTOOLS.format("common"), "src/common/build/lib/seat.py": ""},
    )
    write(tmp_path, {"outer/setup.py": setup, "shop/requirements.txt": "../common\n../outer"})
    answer_with(folder, "__import__('glob').glob('common/*/*/*.py')")

    assert deployed(cli) == ["common/build/lib/seat.py"]
    assert cli("deploy")["version"] == "1"


@known_bug("install_scripts_lack_hidden_files")
def test_an_install_script_sees_a_hidden_file_that_it_can_do_without(cli, folder):
    cli("init", "node")
    handler = "import fs from 'fs'; export const handler = async () => +fs.readFileSync('price')"
    manifest = {"scripts": {"prepare": "cp .config/price . || true"}}
    write(folder, {"index.mjs": handler, "price": "100", ".config/price": "80", "package.json": manifest})

    price = deployed(cli)

    symptom(price == 100, price)
    assert price == 80


@known_bug("install_scripts_lack_hidden_files")
def test_an_install_script_can_run_a_hidden_file(tenant, cli, folder):
    cli("init", "node")
    write(
        folder, {".hooks/install.js": "", "package.json": {"scripts": {"prepare": "node .hooks/install.js"}}}
    )
    listing = "import fs from 'fs'; export const handler = async () => fs.readdirSync('.')"
    write(folder, {"index.mjs": listing})

    said = tenant.cli("deploy", cwd=folder, check=False).stderr

    symptom("Cannot find module" in said and ".hooks/install.js" in said, said)
    assert ".hooks" not in deployed(cli)


def test_a_module_that_moved_between_two_packages_is_shipped(cli, folder, tmp_path):
    cli("init")
    common = {
        "pyproject.toml": SETUPTOOLS.format("common"),
        "src/seats.py": "",
        "build/lib/prices.py": "SEAT = 100",
    }
    write(tmp_path / "common", common)
    needs = f'dependencies = ["common @ {(tmp_path / "common").as_uri()}"]'
    write(
        tmp_path / "outer",
        {"pyproject.toml": SETUPTOOLS.format("outer") + needs, "src/prices.py": "SEAT = 80"},
    )
    write(folder, {"requirements.txt": "../outer"})
    answer_with(folder, "__import__('prices').SEAT")

    assert deployed(cli) == 80


def test_a_generated_source_may_differ_each_time(cli, folder):
    cli("init", "node")
    (folder / "index.mjs").unlink()
    handler = "import { build } from './build'\nexport const handler = async () => build"
    manifest = {"scripts": {"prepare": "echo export const build = $(date +%s%N)n > build.ts"}}
    write(folder, {"index.ts": handler, "package.json": manifest})
    run("npm", "run", "prepare", cwd=folder)

    assert cli("deploy")["version"] == "1"
