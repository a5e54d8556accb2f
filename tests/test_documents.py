"""Every link in the documents leads somewhere, in the repository and in the archive of `make dist`."""

import re

from harness.support import ROOT

PAGES = [
    *ROOT.glob("*.md"),
    *ROOT.glob("docs/*.md"),
    *ROOT.glob("journal/**/*.md"),
    ROOT / "audit/README.md",
    *ROOT.glob("crates/*/README.md"),
    *ROOT.glob("examples/*/*.md"),
]


def links(page):
    text = re.sub(r"```.*?```|`[^`\n]*`", "code", page.read_text(), flags=re.S)
    for link in re.findall(r"\]\(([^)\s:]+)\)", text):
        path, _, anchor = link.partition("#")
        yield (page.parent / path).resolve() if path else page, anchor


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_names_a_file_that_the_archive_has():
    shipped = re.search(r'^documents="(.*?)"', (ROOT / "scripts/dist").read_text(), re.M | re.S)[1].split()

    def is_shipped(path):
        return path.exists() and path.relative_to(ROOT).parts[0] in shipped

    assert [(page.name, path.name) for page in PAGES for path, _ in links(page) if not is_shipped(path)] == []


def test_every_link_in_the_manual_names_a_heading_that_exists():
    """The journal is a record, and may name sections that have since gone."""
    manual = [page for page in PAGES if ROOT / "journal" not in page.parents]
    found = [(page, path, anchor) for page in manual for path, anchor in links(page) if anchor]
    assert [(page.name, anchor) for page, path, anchor in found if anchor not in anchors(path)] == []
