#!/usr/bin/env python3
"""Writes README.md, the journal's index, from the line under each entry's title."""

import re
import sys
from pathlib import Path

JOURNAL = Path(__file__).parent
SUBJECTS = (
    "Order and clocks", "Jitter and alerts", "Zones and the catalog", "The engine's state and speed",
    "Visits and recomputing", "Erasure", "Replication and failover", "Membership and upgrades", "Waits and overload",
    "History and backups", "Requests, files and sinks", "The data path's speed", "Measurements", "Tests")
HEAD = re.compile(r"# (.+)\n\nSubject: ([^.]+)\. Status: (current|superseded by \[.+\]\(.+\.md\)|a record of runs)\.\n")
OPENING = """# The journal

Each entry has one decision: the problem, the options with their numbers, and what failed.
It tells of the code as it then was. [experiments/](experiments/) has the programs and the designs that lost.
[index.py](index.py) writes this page from the line under each entry's title.
"""


def index() -> str:
    rows: dict[str, list[str]] = {subject: [] for subject in SUBJECTS}
    for entry in sorted(set(JOURNAL.glob("*.md")) - {JOURNAL / "README.md"}):
        head = HEAD.match(entry.read_text())
        if not head or head[2] not in rows:
            sys.exit(f"{entry} needs a line such as 'Subject: Tests. Status: current.' under its title."
                     f" The subjects are: {'; '.join(SUBJECTS)}.")
        rows[head[2]].append(f"| [{head[1]}]({entry.name}) | {head[3][0].upper()}{head[3][1:]} |\n")
    titles = {bug: bug.read_text().partition("\n")[0] for bug in sorted(JOURNAL.glob("bugs/*.md"))}
    marked = {name for test in JOURNAL.parent.glob("*/src/test/**/*.java")
              for name in re.findall(r'@KnownBug\("(.+)"\)', test.read_text())}
    opened = "".join(f"- [{title.removeprefix('# ').removeprefix('Open: ')}](bugs/{bug.name})\n"
                     for bug, title in titles.items() if title.startswith("# Open: ") or bug.stem in marked)
    tables = "".join(f"\n## {subject}\n\n| Entry | Status |\n|---|---|\n{''.join(rows[subject])}" for subject in rows)
    return f"{OPENING}{tables}\n## Bugs\n\n[bugs/](bugs/) has a file for each. These are open:\n\n{opened}"


(JOURNAL / "README.md").write_text(index())
