"""The crates are layered as docs/architecture.md says."""

import re
import tomllib

from harness import ROOT


def test_a_crate_imports_only_from_rows_below_its_own():
    section = (ROOT / "docs/architecture.md").read_text().split("\n## Crates\n")[1]
    rows = [line.split("|")[1] for line in section.splitlines() if line.startswith("| `")]
    depth = {crate: number for number, row in enumerate(rows) for crate in re.findall(r"`(\w+)`", row)}
    manifests = {
        path.parent.name: tomllib.loads(path.read_text()) for path in ROOT.glob("crates/*/Cargo.toml")
    }

    assert depth.keys() == manifests.keys()
    for crate, manifest in manifests.items():
        ours = manifest["dependencies"].keys() & depth.keys()
        assert [other for other in ours if depth[other] <= depth[crate]] == [], f"{crate} imports upwards"
