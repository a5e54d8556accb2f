"""A project in any usual layout goes live with the files and the meaning that it has on its developer's machine, or is refused."""

import json
import re
import shutil

import pytest
from harness import known_bug, run, symptom
from test_commands import answer_with, cli, deploy_with, folder, refusal, write  # noqa: F401
from test_deploy import deployed
from test_deploy_sources import SETUPTOOLS

# ruff: noqa: F811

FLIT = (
    '[build-system]\nrequires = ["flit_core"]\nbuild-backend = "flit_core.buildapi"\n'
    '[project]\nname = "{}"\nversion = "1"\ndescription = ""\n'
)
FILES = "sorted(str(path) for path in __import__('pathlib').Path().glob('{}') if 'pyc' not in str(path))"


@pytest.mark.parametrize("settings, place", [(SETUPTOOLS, "."), (FLIT, "../common"), (FLIT, "libs/common")])
def test_a_package_from_a_folder_has_no_ignored_files(cli, folder, settings, place):
    cli("init")
    run("git", "init", "--quiet", cwd=folder / place.removesuffix("common").removesuffix("libs/"))
    package = {f"src/common/{name}.py": f"NAME = '{name}'" for name in ["__init__", "laptop", "keys/live"]}
    ignored = {".gitignore": "laptop.py", ".lanternfishignore": "/src/common/keys"}
    write(folder / place, package | ignored | {"pyproject.toml": settings.format("common")})
    write(
        folder / place,
        {"build/lib/common/keys/live.py": package["src/common/keys/live.py"], "build/bdist.any/x": ""},
    )
    write(folder, {"requirements.txt": f"-e {place}"})
    answer_with(folder, FILES.format("common/**/*"))

    assert deployed(cli) == ["common/__init__.py"]


def test_an_ignored_file_that_a_packages_build_writes_is_deployed(cli, folder):
    cli("init")
    setup = "open('src/common/built.py', 'w').write('AT = 1')\nimport setuptools\nsetuptools.setup()"
    files = {"setup.py": setup, "src/common/built.py": "AT = 1", ".lanternfishignore": "built.py"}
    write(folder, files | {"pyproject.toml": SETUPTOOLS.format("common"), "requirements.txt": "."})
    answer_with(folder, FILES.format("common/*"))

    assert deployed(cli) == ["common/built.py"]


def test_so_is_one_that_it_writes_elsewhere_though_an_ignored_copy_lies_among_its_sources(cli, folder):
    cli("init")
    setup = (
        "import pathlib, setuptools.command.build_py as it\n"
        "class Build(it.build_py):\n"
        "    def run(self):\n"
        "        super().run(), open('src/common/laptop.py')\n"
        "        pathlib.Path(self.build_lib, 'common/built.py').write_text('AT = 1')\n"
        "__import__('setuptools').setup(cmdclass={'build_py': Build})"
    )
    sources = {f"src/common/{name}.py": "AT = 1" for name in ["__init__", "built", "laptop"]}
    files = {"setup.py": setup, ".lanternfishignore": "built.py\nlaptop.py", "requirements.txt": "."}
    write(folder, files | sources | {"pyproject.toml": SETUPTOOLS.format("common")})
    answer_with(folder, FILES.format("common/*"))

    assert deployed(cli) == ["common/__init__.py", "common/built.py"]
    assert all((folder / name).exists() for name in sources)


def test_an_ignored_file_is_left_out_though_builds_share_a_folder(cli, folder, tmp_path):
    cli("init")
    files = {f"src/common/{name}.py": f"NAME = '{name}'" for name in ["__init__", "laptop"]}
    settings = {
        "pyproject.toml": SETUPTOOLS.format("common"),
        "setup.cfg": f"[build]\nbuild_base = {tmp_path}/out",
    }
    write(folder, files | settings | {".lanternfishignore": "laptop.py", "requirements.txt": "."})
    answer_with(folder, FILES.format("common/*"))

    assert deployed(cli) == ["common/__init__.py"]


def test_a_file_can_be_included_from_a_folder_that_is_left_out(cli, folder):
    cli("init")
    run("git", "init", "--quiet", cwd=folder)
    wanted = ["a/.config/prices.txt", "a/made/seats.txt", "a/node_modules/style.txt", "a/old/tax.txt"]
    others = [
        "a/.config/key.json",
        "a/made/key.json",
        "a/old/key.json",
        "a/venv/key.json",
        "a/plugins/.gitkeep",
    ]
    own = "old/\n!*.json\n!a/**/*.json\n!a/.config/prices.txt\n!/a/made/*.txt\n!node_modules\n!a/old/tax.txt"
    write(folder, dict.fromkeys(wanted + others, "") | {".gitignore": "made/", ".lanternfishignore": own})
    answer_with(folder, f"[{FILES.format('a/*/*')}, {FILES.format('a/p*')}]")

    assert deployed(cli) == [wanted, ["a/plugins"]]


def test_dependencies_in_setuptools_own_files_are_not_passed_over(tenant, cli, folder):
    cli("init")
    (folder / "requirements.txt").unlink(missing_ok=True)
    write(folder, {"setup.cfg": "[options]\ninstall_requires = urllib3==1.26.20"})

    assert "setup.cfg lists dependencies" in refusal(tenant, folder)


def test_a_workspaces_member_is_one_module_at_its_own_place(cli, folder):
    cli("init", "node")
    handler = (
        "import named from '@shop/prices'; import beside from './packages/prices/index.js'\n"
        "export const handler = async () => [named === beside, named.place]"
    )
    member = {"package.json": {"name": "@shop/prices"}, "index.js": "module.exports = { place: __dirname }"}
    write(folder / "packages/prices", member)
    write(folder, {"index.mjs": handler, "package.json": {"workspaces": ["packages/*"]}})

    assert deployed(cli) == [True, "/var/task/packages/prices"]


def test_a_go_program_below_its_modules_top_is_built(tenant, folder):
    files = {"../go.mod": "module shop\n", "main.go": 'package main\nfunc main() { println("as edited") }'}
    write(folder, files | {"bootstrap": "#!/bin/sh\necho as built last week"})

    assert "as edited" in deploy_with(tenant, folder, None, runtime="provided.al2023").stderr


def test_two_builds_of_a_java_handler_are_refused(tenant, folder):
    (folder / "lib").mkdir()
    for version in 1, 2:
        write(
            folder, {"Refund.java": f"public class Refund {{ public int handle() {{ return {version}; }} }}"}
        )
        run("javac", "--release", "17", "Refund.java", cwd=folder)
        run("jar", "cf", f"lib/shop-{version}.jar", "Refund.class", cwd=folder)
    (folder / "Refund.class").unlink()

    said = deploy_with(tenant, folder, None, runtime="java21", handler="Refund::handle").stderr

    assert "lib/shop-1.jar and lib/shop-2.jar hold different builds" in said


def deploy_typescript(tenant, folder, files):
    write(folder / "src", files)
    return deploy_with(tenant, folder, None, runtime="nodejs22.x", handler="src/index.handler")


def test_typescript_keeps_its_names_and_its_folders_module_type(tenant, cli, folder):
    handler = (
        "import { Order } from './a'; import { Order as Other, SoldOut } from './b'\n"
        "export const handler = async () => [Order.name, Other.name, SoldOut.of().constructor.name, import.meta.dirname]"
    )
    other = "export class Order {}\nexport class SoldOut { static of() { return new SoldOut() } }"
    files = {"index.ts": handler, "a.ts": "export class Order {}", "b.ts": other}
    deploy_typescript(tenant, folder, files | {"package.json": {"type": "module"}})

    assert cli("invoke")["result"] == ["Order", "Order", "SoldOut", "/var/task/src"]


def test_a_typescript_function_can_be_sent_as_text_and_choose_a_file_by_its_whole_name(tenant, cli, folder):
    handler = (
        "import './built.js'\nfunction sha256() {}\nconst sent = () => { const twice = (n: number) => 2 * n; return twice(2) }\n"
        "export const handler = async (event: any) => [(0, eval)(`(${sent})()`), require(`./words/${event.in ?? 'en'}.json`)]"
    )
    built = "var __name = (it) => it; globalThis.kept = __name(() => 1)"
    deploy_typescript(tenant, folder, {"index.ts": handler, "built.js": built, "words/en.json": ["hello"]})

    assert cli("invoke")["result"] == [4, ["hello"]]


def test_typescript_keeps_a_string_that_looks_like_a_call_of_esbuilds_helper(tenant, cli, folder):
    deploy_typescript(tenant, folder, {"index.ts": "export const handler = async () => 'def __name(self):'"})

    assert cli("invoke")["result"] == "def __name(self):"


@pytest.mark.parametrize(
    "body, reason",
    [
        ("return import(`./routes/${event.route}`)", "has a computed import"),
        ("return import(`./routes/${event.route}.js`)", "did not match any files"),
        (
            "return new (require('worker_threads').Worker)(__dirname + '/routes/home.js')",
            "names routes/home.js",
        ),
        ("@event.injectable class Shop {}", "emitDecoratorMetadata"),
    ],
)
def test_typescript_that_a_bundle_would_break_is_refused(tenant, folder, body, reason):
    base = (
        '{"compilerOptions": {"experimentalDecorators": true, /* NestJS */ "emitDecoratorMetadata": true,}}'
    )
    write(folder, {"tsconfig.json": {"extends": "./base"}, "base.json": base})
    files = {"index.ts": f"export const handler = async (event: any) => {{ {body} }}", "routes/home.ts": ""}

    done = deploy_typescript(tenant, folder, files)

    assert done.returncode == 1 and reason in done.stderr


@known_bug("deploy_refuses_stamped_source")
def test_a_generated_source_may_be_found_by_paths_from_outside_the_project(tenant, folder):
    paths = {"compilerOptions": {"paths": {"@shop/*": [f"../{folder.name}/src/*"]}}}
    manifest = {"scripts": {"prepare": "echo export const build = $(date +%s%N)n > src/build.ts"}}
    outside = {"../settings/base.json": paths, "tsconfig.json": {"extends": "../settings/base.json"}}
    write(folder, outside | {"package.json": manifest, "src/build.ts": "export const build = 0n"})
    handler = "import { build } from '@shop/build'\nexport const handler = async () => `${build}`"

    done = deploy_typescript(tenant, folder, {"index.ts": handler})

    symptom("an import leads from outside the folder back into it" in done.stderr, done.stderr)
    assert done.returncode == 0, done.stderr


def test_typescript_modules_and_packages_run_in_the_order_of_their_imports(tenant, cli, folder, tmp_path):
    def running(name, imports="", rest=""):
        return f"{imports}\n(globalThis.ran ??= []).push('{name}');\n{rest}"

    for name in "dotenv", "config", "orm":
        manifest = {"name": name, "version": "1.0.0", "type": "module"}
        write(
            folder / name,
            {
                "package.json": manifest,
                "index.js": running(name, rest="export let n = 1; export const add = () => n++"),
            },
        )
    wanted = {name: f"file:{name}" for name in ["dotenv", "config", "orm"]}
    write(folder, {"package.json": {"type": "module", "sideEffects": False, "dependencies": wanted}})
    imports = "import 'dotenv'; import './env'; import { n, add } from 'config'; export type { Row } from './models';"
    handler = "export const handler = async () => [globalThis.ran, add(), n, import.meta.dirname, (await import('./late')).n]"
    files = {
        "index.ts": running("index", imports + "import './models'; import './seat';", handler),
        "env.ts": running("env", "import { Type } from 'orm';", "let it: Type"),
        "models.ts": "export * from './row'",
        "row.ts": running("row", "import 'orm'; import './seat';", "export type Row = string"),
        "seat.ts": running("seat", "import './env';"),
        "late.ts": running("late", "import './env';", "export const n = 7"),
    }
    deploy_typescript(tenant, folder, files)

    order = ["dotenv", "env", "config", "orm", "seat", "row", "index", "late"]
    assert cli("invoke")["result"] == [order, 1, 2, "/var/task/src", 7]
    elsewhere = shutil.copytree(folder, tmp_path / "deeper/down")
    assert json.loads(tenant.cli("deploy", "--json", cwd=elsewhere).stdout)["version"] == "1"


def test_what_git_ignores_beyond_a_link_or_in_another_repository_is_left_out(cli, folder):
    cli("init")
    write(folder.parent, {"common/prices.txt": "", "common/key.txt": "", ".gitignore": "/common/key.txt"})
    write(folder, {"inner/seats.txt": "", "inner/key.txt": ""})
    for repository in folder.parent, folder / "inner":
        run("git", "init", "--quiet", cwd=repository)
    write(folder, {"inner/.git/info/exclude": "key.txt"})
    (folder / "linked").symlink_to("../common")
    answer_with(folder, FILES.format("*/*.txt"))

    assert deployed(cli) == ["inner/seats.txt", "linked/prices.txt"]


@pytest.mark.parametrize(
    "wanted, reason",
    [
        ('["Shop[db]"]', "names the project itself"),
        ('["prices"]\n[tool.poetry.dependencies]\nprices = "1.0"', "lists its dependencies elsewhere"),
    ],
)
def test_dependencies_that_would_be_read_wrongly_are_refused(tenant, cli, folder, wanted, reason):
    cli("init")
    (folder / "requirements.txt").unlink(missing_ok=True)
    write(folder, {"pyproject.toml": f'[project]\nname = "shop"\nversion = "1"\ndependencies = {wanted}'})

    assert reason in refusal(tenant, folder)


@pytest.mark.parametrize(
    "handler, files, due",
    [
        (
            "import { routes, ready, then } from './app'; import 'settings'; import './pay'; export const result = [await ready, then()]",
            {
                "app.ts": "export const routes: string[] = [], then = () => 3, ready = (async () => { await null; return [...routes] })()",
                "pay.ts": "import { routes } from './app'; routes.push('pay')",
            },
            [["pay"], 3],
        ),
        (
            "import './env'; import { db } from './all'; import * as all from './all'; export const result = [db, all.db]",
            {"all.ts": "export * from 'settings'"},
            ["prod", "prod"],
        ),
        (
            "process.env.DB = await 'prod'; export const { result } = await import('./app')",
            {"app.ts": "import { db } from 'settings'; export const result = db"},
            "prod",
        ),
        (
            "export const { result } = await (process.env.ADMIN ? import('./admin') : import('./shop'))",
            {
                "admin.ts": "import 'settings'; export { result } from './db'",
                "shop.ts": "import './env'; export { result } from './db'",
                "db.ts": "export const result = process.env.DB",
            },
            "prod",
        ),
        (
            "import './env'; import 'settings'; export const result = (await import('./old.cjs')).n",
            {"old.cjs": "exports.n = 3"},
            3,
        ),
        (
            "import './env'; import 'settings'; import { result } from './a'",
            {
                "a.ts": "import './b'; export { result } from './seat'",
                "b.ts": "import './a'; process.env.SEAT = 'A1'",
                "seat.ts": "export const result = process.env.SEAT",
            },
            "A1",
        ),
        (
            "import './env'; import './a'; import { db as result } from 'settings'",
            {"a.ts": "import './b'", "b.ts": "import './a'"},
            "prod",
        ),
        (
            "import { list } from './list'; import './env'; import './a'; import { db } from 'settings'; export const result = [list, db]",
            {
                "list.ts": "export const list: string[] = []",
                "a.ts": "import { list } from './list'; import './b'; import './c'; list.push('a')",
                "b.ts": "import { list } from './list'; import './index'; list.push('b')",
                "c.ts": "import { list } from './list'; list.push('c')",
            },
            [["b", "c", "a"], "prod"],
        ),
        (
            "import './env'; import './all'; import { result } from './seat'",
            {
                "all.ts": "export * from 'settings'; process.env.SEAT = 'A1'",
                "seat.ts": "export const result = process.env.SEAT",
            },
            "A1",
        ),
        (
            "import './env'; import './load'; import { seat } from './seat'; import 'settings'; export const result = seat",
            {
                "load.ts": "process.env.SEAT = await new Promise((done) => setTimeout(done, 1, 'A1'))",
                "seat.ts": "export const seat = process.env.SEAT",
            },
            "A1",
        ),
        (
            "import './env'; import 'settings'; import { again } from './own'; export const result = await again()",
            {"own.ts": "export const n = 3, again = async () => (await import('./own')).n"},
            3,
        ),
        (
            "import { result } from './seat'; import 'settings'",
            {
                "load.ts": "await new Promise((done) => setTimeout(done, 20)); process.env.SEAT = 'A1'",
                "seat.ts": "import './load'; export const result = process.env.SEAT",
            },
            "A1",
        ),
        (
            "import './env'; import { result } from './seat'",
            {
                "load.ts": "import 'settings/slow.js'",
                "seat.ts": "import './load'; export const result = process.env.SEAT",
                "../settings/slow.js": "await new Promise((done) => setTimeout(done, 20)); process.env.SEAT = 'A1'",
            },
            "A1",
        ),
        (
            "import './env'; import './a'; import { db as result } from 'settings'; await import('./late')",
            {"a.ts": "import './b'", "b.ts": "import './a'", "late.ts": "export {}"},
            "prod",
        ),
        (
            "import './a'; import './env'; import { db as result } from 'settings'",
            {"a.ts": "import './b'", "b.ts": "import './a'"},
            "prod",
        ),
        (
            "import './all'; import './env'; import { db as result } from 'settings'",
            {"all.ts": "export * from 'node:os'"},
            "prod",
        ),
        (
            "import './load'; import { db as result } from 'settings'",
            {"load.ts": "process.env.DB = await new Promise((done) => setTimeout(done, 1, 'fetched'))"},
            "fetched",
        ),
        (
            "import './env'; import { db } from 'settings'; const it = 'en';"
            "const result = [db, (await import(`./words/${it}.ts`)).hi, require(`./words/${it}.json`)]",
            {
                "words/en.ts": "export { hi } from '../hi'",
                "hi.ts": "export const hi = 1",
                "words/en.json": [2],
            },
            ["prod", 1, [2]],
        ),
        (
            "import { n } from './old.cjs'; import * as all from './old.cjs'; import { db } from 'settings';"
            "const result = [db, n, all.m, (await import('./old.cjs')).k]",
            {
                "old.cjs": "process.env.DB = 'old'; module.exports = Object.assign({}, require('./n.json'))",
                "n.json": {"n": 1, "m": 2, "k": 3},
            },
            ["old", 1, 2, 3],
        ),
        (
            "import * as all from './all'; import './env'; import { db } from 'settings'; export { Row } from './all';"
            "import data from './n.json' with { type: 'json' }; const result = [db, Object.keys(all), data]",
            {
                "all.ts": "export { Row, seat, Row as Line } from './a'; export * from './b'",
                "a.ts": "import './all'; export type Row = 1; export const seat = 1",
                "b.ts": "import { Row as Other } from './a'; export { Other }; export const b = 1",
                "n.json": [7],
            },
            ["prod", ["b", "seat"], [7]],
        ),
        (
            "import './a'; export const { result } = await import(/* later */ './late')",
            {
                "a.ts": "import './b'",
                "b.ts": "import './a'",
                "late.ts": "import './env'; export { db as result } from 'settings'",
            },
            "prod",
        ),
        (
            "import './env'; export { Row } from './all'; import { db as result } from './again'",
            {
                "all.ts": "export * from 'settings'; export type Row = 1",
                "again.ts": "export { db, Row } from './all'",
            },
            "prod",
        ),
        (
            "import 'settings/env.js'; import { result } from './a'; export const later = () => import('./a')",
            {
                "a.ts": "import './index'; export { db as result } from 'settings'",
                "../settings/env.js": "process.env.DB = 'loaded'",
            },
            "loaded",
        ),
        (
            "import './env'; import { db } from 'settings'; import { label } from './order';"
            "import * as all from './all'; const result = [db, label(), Object.keys(all)]",
            {
                "order.ts": "import { LABELS } from './labels'; export const enum State { Open, Paid = 'p' }"
                "export const label = () => LABELS[State.Paid]",
                "labels.ts": "import { State } from './order'; export const LABELS = { [State.Paid]: 'paid' }",
                "all.ts": "import Row from './row'; export { Row }; export { State } from './order'",
                "row.ts": "export default interface Row {}",
            },
            ["prod", "paid", ["State"]],
        ),
        (
            "import './env'; import { db } from 'settings'; import * as old from './old.cjs'; import { fee } from './all';"
            "import data, { n } from './n.json'; data.n = 2; const { tax } = old, result = [db, fee, tax, n, old.read()]",
            {
                "old.cjs": "module.exports = { fee: 25, tax: 5, read: () => require('./n.json').n }",
                "all.ts": "import './index'; export * from './old.cjs'",
                "n.json": {"n": 1},
            },
            ["prod", 25, 5, 1, 2],
        ),
        (
            "import './env'; import { db } from 'settings'; import './a'; await import('./env');"
            'const result = [db, `\nimport "./env";\nimport("./env")`]',
            {"a.ts": "import './index'"},
            ["prod", '\nimport "./env";\nimport("./env")'],
        ),
    ],
    ids=[
        "in_one_go",
        "through_a_barrel",
        "imported_later",
        "shared_by_later_imports",
        "common_js",
        "cycle",
        "before_a_cycle",
        "before_a_cycle_through_the_handler",
        "after_a_barrel",
        "after_an_await",
        "importing_itself",
        "after_its_own_imports_await",
        "after_a_packages_await",
        "with_a_cycle_and_a_later_import",
        "after_a_cycle",
        "package_after_a_barrel",
        "package_after_an_await",
        "with_computed_imports",
        "after_common_js_with_computed_names",
        "after_a_cycle_that_passes_on_types",
        "in_a_later_import_beside_a_cycle",
        "with_a_type_from_a_barrel",
        "packages_in_a_cycle_that_is_imported_again",
        "with_an_enum_in_a_cycle",
        "with_common_js_and_data_in_a_cycle",
        "with_imports_in_a_string",
    ],
)
def test_a_typescript_project_that_is_split_means_the_same(tenant, cli, folder, handler, files, due):
    package = {"name": "settings", "version": "1.0.0", "type": "module"}
    write(
        folder / "settings",
        {"package.json": package, "index.js": "export const db = process.env.DB ?? 'test'"},
    )
    write(folder, {"package.json": {"type": "module", "dependencies": {"settings": "file:settings"}}})
    files = files | {"index.ts": f"{handler}; export const handler = async () => result"}
    deploy_typescript(tenant, folder, files | {"env.ts": "process.env.DB = 'prod'; export {}"})

    assert cli("invoke")["result"] == due


def test_in_separate_parts_a_name_from_common_js_keeps_its_first_value_as_on_node(tenant, cli, folder):
    handler = (
        "import old, { count, bump } from './old.cjs'; import './a.js'; import 'settings'\n"
        "export const handler = async () => (bump(), [count, old.count])"
    )
    write(folder / "settings", {"package.json": {"name": "settings", "version": "1.0.0"}, "index.js": ""})
    write(folder, {"package.json": {"type": "module", "dependencies": {"settings": "file:settings"}}})
    old = {"old.cjs": "exports.count = 0; exports.bump = () => exports.count++"}
    plain = {"package.json": {"type": "module"}, "node_modules/settings/index.js": ""}
    write(folder.parent / "plain", old | plain | {"index.js": handler, "a.js": "import './index.js'"})
    script = "import('./index.js').then((it) => it.handler()).then((it) => console.log(JSON.stringify(it)))"
    on_node = json.loads(run("node", "-e", script, cwd=folder.parent / "plain").stdout)

    deploy_typescript(tenant, folder, old | {"index.ts": handler, "a.ts": "import './index.js'"})

    assert cli("invoke")["result"] == on_node == [0, 1]


def test_typescript_that_cannot_run_in_order_is_refused(tenant, folder):
    write(folder, {"package.json": {"type": "module"}})
    handler = "import './a'; import 'settings'; export const handler = () => require('./b')"

    done = deploy_typescript(
        tenant, folder, {"index.ts": handler, "a.ts": "import './b'", "b.ts": "import './a'"}
    )

    assert done.returncode == 1 and "loads the ES module src/b.ts with `require`" in done.stderr


COPIES = (
    "import shutil, setuptools.command.build_py as it\n"
    "class Build(it.build_py):\n"
    "    def run(self):\n"
    "        super().run(), shutil.copy({!r}, self.build_lib + '/common/{}')\n"
    "__import__('setuptools').setup(cmdclass={{'build_py': Build}})"
)


@pytest.mark.parametrize(
    "source, copy",
    [("laptop.py", "settings.py"), ("keys/live.json", "live.json"), (".env", "env.txt"), ("../top.txt", "a")],
)
def test_a_build_that_copies_an_ignored_file_is_refused_until_that_is_included(
    tenant, cli, folder, source, copy
):
    cli("init")
    package = {"pyproject.toml": SETUPTOOLS.format("common"), "src/common/__init__.py": "", source: "KEY = 1"}
    write(folder / "common", package | {"keys/__init__.py": "", "setup.py": COPIES.format(source, copy)})
    ignored = "laptop.py\nkeys/\ntop.txt\n/common/\n"
    write(folder, {"requirements.txt": "./common", ".lanternfishignore": ignored})
    answer_with(folder, FILES.format("common/*"))

    line = re.search(f"which is ignored, to common/{copy}.*`(!.*)`", refusal(tenant, folder))[1]

    write(folder, {".lanternfishignore": ignored + line})
    assert f"common/{copy}" in deployed(cli)


def test_a_file_that_a_backend_includes_under_another_name_is_refused_if_ignored(tenant, cli, folder):
    cli("init")
    settings = FLIT.replace("flit_core.buildapi", "hatchling.build").replace("flit_core", "hatchling")
    forced = '[tool.hatch.build.targets.wheel.force-include]\n"laptop.json" = "common/settings.json"'
    files = {
        "pyproject.toml": settings.format("common") + forced,
        "common/__init__.py": "",
        "laptop.json": [1],
    }
    write(folder.parent / "common", files | {".gitignore": "laptop.json"})
    write(folder, {"requirements.txt": "../common"})

    assert "copies laptop.json, which is ignored" in refusal(tenant, folder)


def test_a_uv_workspaces_member_is_refused_with_advice_that_works(tenant, cli, folder):
    cli("init")
    (folder / "requirements.txt").unlink(missing_ok=True)
    needs = 'dependencies = ["domain"]\n[tool.uv.sources]\ndomain = { workspace = true }'
    write(folder, {"pyproject.toml": SETUPTOOLS.format("shop") + needs})
    write(folder.parent, {"pyproject.toml": f'[tool.uv.workspace]\nmembers = ["domain", "{folder.name}"]'})
    write(folder.parent / "domain", {"pyproject.toml": FLIT.format("domain"), "domain.py": "SEATS = 7"})
    answer_with(folder, "__import__('domain').SEATS")

    said = refusal(tenant, folder)

    assert "domain is a package of the workspace" in said and "<0" not in said
    write(folder, {"requirements.txt": "../domain"})
    assert deployed(cli) == 7


def test_a_package_whose_files_are_all_ignored_is_refused(tenant, cli, folder):
    cli("init")
    write(
        folder / "common",
        {
            "pyproject.toml": SETUPTOOLS.format("common") + 'scripts.tax = "common:main"',
            "common/__init__.py": "",
        },
    )
    write(folder, {"requirements.txt": "./common", ".lanternfishignore": "common/"})

    assert "every file of the package common is ignored" in refusal(tenant, folder)
