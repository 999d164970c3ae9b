"""Fails if a link in the repository's Markdown leads to no file or no heading."""

import re
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# The pages under `src` are parts of the API's documentation, which rustdoc checks.
SKIPPED = {".git", "node_modules", "src", "target"}


def pages(folder: Path) -> Iterator[Path]:
    for entry in sorted(folder.iterdir()):
        if entry.is_dir() and entry.name not in SKIPPED:
            yield from pages(entry)
        elif entry.suffix == ".md":
            yield entry


def prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(encoding="utf-8"), flags=re.DOTALL)


@cache
def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page: Path) -> Iterator[str]:
    # A link with a colon is a URL, or a Rust path that rustdoc checks.
    for link in re.findall(r"\]\(([^):\s]+)\)", prose(page)):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors(page_of(target))):
            yield f"{page.relative_to(ROOT)}: {link}"


def page_of(target: Path) -> Path:
    return target / "README.md" if target.is_dir() else target


if __name__ == "__main__":
    broken = [link for page in pages(ROOT) for link in broken_links(page)]
    sys.exit("\n".join(["These links lead nowhere:", *broken]) if broken else 0)
