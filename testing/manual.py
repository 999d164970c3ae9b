"""Lists the figures and names that an earlier commit's manual had, and that no page has today.

Run `python3 testing/manual.py COMMIT` after a rewrite, to see that no limit, setting or format was lost.
"""

import re
import subprocess
import sys

from links import ROOT, pages

FIGURE = r"(?<![\w.,])\d[\d,.]*\s(?:[KMGP]i?B|[mµ]?s|bytes|hours|minutes|days|levels|Mbit/s)\b"
NAME = r"`[^`\n]+`"


def git(*arguments: str) -> str:
    return subprocess.check_output(["git", *arguments], cwd=ROOT, encoding="utf-8")


def facts(text: str) -> set[str]:
    found = re.findall(FIGURE, text) + re.findall(NAME, text)
    return {" ".join(fact.strip("`").split()) for fact in found}


def lost_since(commit: str) -> list[str]:
    current = (page for page in pages(ROOT) if not page.is_relative_to(ROOT / "journal"))
    today = " ".join(word for page in current for word in page.read_text(encoding="utf-8").split())
    return [
        f"{page}: {fact}"
        for page in git("ls-tree", "-r", "--name-only", commit, "docs").splitlines()
        for fact in sorted(facts(git("show", f"{commit}:{page}")))
        if page.endswith(".md") and fact not in today
    ]


if __name__ == "__main__":
    lost = lost_since(sys.argv[1]) if len(sys.argv) == 2 else sys.exit(__doc__)
    sys.exit("\n".join(["No page has these any more:", *lost]) if lost else 0)
