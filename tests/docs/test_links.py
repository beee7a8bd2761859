"""Every relative link in a Markdown file resolves, and the indexes list every page."""

import pytest
from holdfast_tools.cluster import REPOSITORY_ROOT
from markdown_links import list_broken_links, list_links

SOURCE_DIRECTORIES = ["bench", "docs", "journal", "packaging", "python", "src", "tests"]


def test_missing_files_and_anchors_are_detected(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# 1. A `b/c`\n[a](#1-a-bc) [b](page.md#other) `[c](code)`\n\n[d]: absent.md\n")
    assert list_broken_links(page) == [(page, "other"), (tmp_path / "absent.md", "")]


def test_links_resolve():
    pages = list(REPOSITORY_ROOT.glob("*.md"))
    for directory in SOURCE_DIRECTORIES:
        pages += (REPOSITORY_ROOT / directory).rglob("*.md")
    pages = [page for page in pages if "node_modules" not in page.parts]
    assert [(page, link) for page in pages for link in list_broken_links(page)] == []


@pytest.mark.parametrize("directory", ["docs", "journal"])
def test_index_lists_every_page(directory):
    index = REPOSITORY_ROOT / directory / "README.md"
    listed_pages = {target for target, _ in list_links(index)}
    assert set(index.parent.rglob("*.md")) - listed_pages == {index}
