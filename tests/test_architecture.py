"""The crates are layered as docs/architecture.md says."""

import graphlib
import re
import sys
import tomllib
from pathlib import Path

from harness import BINARY, ROOT, run

MANIFESTS = {path.parent.name: tomllib.loads(path.read_text()) for path in ROOT.glob("crates/*/Cargo.toml")}


def test_a_crate_imports_only_from_rows_below_its_own():
    section = (ROOT / "docs/architecture.md").read_text().split("\n## Crates\n")[1]
    rows = [line.split("|")[1] for line in section.splitlines() if line.startswith("| `")]
    depth = {crate: number for number, row in enumerate(rows) for crate in re.findall(r"`(\w+)`", row)}

    assert depth.keys() == MANIFESTS.keys()
    for crate, manifest in MANIFESTS.items():
        ours = (manifest["dependencies"] | manifest.get("dev-dependencies", {})).keys() & depth.keys()
        assert [other for other in ours if depth[other] <= depth[crate]] == [], f"{crate} imports upwards"


def test_only_the_linux_crate_may_have_unsafe_code():
    assert all(manifest["lints"] == {"workspace": True} for manifest in MANIFESTS.values())
    excused = [path for path in ROOT.glob("crates/**/*.rs") if "allow(unsafe_code)" in path.read_text()]
    assert [path for path in excused if not path.is_relative_to(ROOT / "crates/linux")] == []


def test_the_shipped_program_cannot_simulate_sandboxes(tmp_path):
    for flags, complaint in [
        (["--simulated"], "unexpected argument"),
        (["--set", "simulated_sandboxes=true"], "part of lanternfish-lab"),
    ]:
        attempt = run(BINARY, "up", "--dir", tmp_path, "--port", 0, "--detach", *flags, check=False)
        run(BINARY, "down", "--dir", tmp_path, check=False)
        assert attempt.returncode != 0 and complaint in attempt.stderr


def test_the_commands_modules_import_one_another_in_no_cycle():
    source, imports = ROOT / "crates/cli/src", {}
    for path in source.rglob("*.rs"):
        module = path.relative_to(source).parts[0].removesuffix(".rs")
        named = " ".join(re.findall(r"\bcrate::(\w+|\{[\w, ]+\})", path.read_text()))
        imports.setdefault(module, set()).update(set(re.findall(r"\w+", named)) - {module})

    graphlib.TopologicalSorter(imports).prepare()


def test_every_metric_has_its_line_of_help():
    table = (ROOT / "crates/cli/src/node/metric_help.txt").read_text()
    described = set(re.findall(r"^(?:counter|gauge|histogram) (\w+)", table, re.M))
    sources = [path for path in ROOT.glob("crates/*/src/**/*.rs") if ROOT / "crates/lab" not in path.parents]
    used = {name for path in sources for name in re.findall(r'"lanternfish_(\w+)"', path.read_text())}
    assert used == described, "mend metric_help.txt, and run `WRITE_DOCS=1 cargo test -p cli metric_help`"


def test_a_test_is_expected_to_fail_only_by_a_known_bugs_symptom():
    """Any other mark, or a `KnownBug` that is raised or caught by hand, lets a broken test pass for the bug."""
    exempt = {ROOT / "tests/harness/known_bugs.py", ROOT / "tests/harness/__init__.py", Path(__file__)}
    sources = {
        path: path.read_text() for folder in ("tests", "audit") for path in ROOT.glob(f"{folder}/**/*.py")
    }
    sources = {str(path): text for path, text in sources.items() if path not in exempt}

    assert [name for name, text in sources.items() if re.search(r"xfail|KnownBug", text)] == []
    assert [name for name, text in sources.items() if "known_bug(" in text and "symptom(" not in text] == []


def test_a_known_bugs_mark_accepts_nothing_but_its_symptom(tmp_path):
    page = next(ROOT.glob("journal/bugs/*.md")).stem
    cases = {
        "symptom": "symptom(True)",
        "assertion": "assert False",
        "error": "1 / 0",
        "fixed": "symptom(False)",
    }
    tests = [f"@known_bug('{page}')\ndef test_{name}(): {body}" for name, body in cases.items()]
    set_up = f"@pytest.fixture\ndef scene(): assert False\n@known_bug('{page}')\ndef test_set_up(scene): symptom(True)"
    (tmp_path / "test_marks.py").write_text(
        "\n".join(["import pytest", "from harness import *", *tests, set_up])
    )

    ran = run(
        sys.executable,
        "-m",
        "pytest",
        "-q",
        cwd=tmp_path,
        env={"PYTHONPATH": str(ROOT / "tests")},
        check=False,
    )

    assert "3 failed, 1 xfailed, 1 error" in ran.stdout
