"""Finds the relative links of Markdown files."""

import re


def read_prose(path):
    return re.sub(r"^ *```.*?^ *```", "", path.read_text(), flags=re.M | re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.M)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_links(path):
    """Return the target path and the anchor of each relative link, inline or by reference."""
    text = re.sub(r"`[^`]*`", "", read_prose(path))
    targets = re.findall(r"(?:\]\(|^\[[^]]+\]: )([^)\s]+)", text, re.M)
    parts = [target.partition("#") for target in targets if ":" not in target]
    return [((path.parent / name).resolve() if name else path, anchor) for name, _, anchor in parts]


def list_broken_links(path):
    return [
        (target, anchor)
        for target, anchor in list_links(path)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
