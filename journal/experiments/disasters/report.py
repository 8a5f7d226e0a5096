#!/usr/bin/env python3
"""Prints a trial's timeline, from the records of node.py and the `timeline.csv` of each generator.

    report.py STEP FROM TO FOLDER...     the latencies and each node's cores, every STEP seconds
    report.py 0 FROM TO FOLDER...        the nodes' logs and long pauses
"""
import collections
import csv
import json
import re
import sys
from datetime import datetime
from pathlib import Path

step, first, last = map(int, sys.argv[1:4])
folders = list(map(Path, sys.argv[4:]))
nodes = [each for each in folders if (each / "samples").exists()]
PARTS = ("judging", "c1", "c2", "collector", "store", "raft", "clients")

if step == 0:
    lines = []
    for i, node in enumerate(nodes):
        zero = float((node / "events").read_text().split("zero=")[-1])
        lines += [(float(line.split()[0]), i, "== " + line.split("zero=")[0]) for line in (node / "events").read_text().splitlines()]
        lines += [(datetime.fromisoformat(line[:24]).timestamp() - zero, i, line[25:170])
                  for line in (node / "node.log").read_text().splitlines() if re.match(r"\d{4}-", line)]
        lines += [(int(line[1:14]) / 1000 - zero, i, line[18:]) for log in node.glob("gc*.log") for line in log.read_text().splitlines()
                  if re.search(r"Pause.* (\d{4,}|[3-9]\d\d)\.\d+ms", line)]
    print("\n".join(f"{at:6.1f} n{i} {text}" for at, i, text in sorted(lines) if first <= at < last))
    sys.exit()

rows = [row for each in folders if (each / "timeline.csv").exists() for row in csv.DictReader((each / "timeline.csv").open())]
samples = [[json.loads(line) for line in (node / "samples").read_text().splitlines()] for node in nodes]
print("second alert p99, max, ack ms | each node: MB logged a second, ms a commit, checkpoints, owned, % busy, in the kernel, waiting for disk; cores for", *PARTS, "; major faults a second")
for at in range(first, last, step):
    def worst(kind: str, column: str) -> int:
        return int(max((float(row[column]) for row in rows if row["kind"] == kind and at <= int(row["second"]) < at + step), default=0))
    line = f"{at:4} {worst('prompt_alert', 'p99_ms'):6} {worst('prompt_alert', 'max_ms'):6} {worst('acknowledgement', 'p99_ms'):6}"
    for node in samples:
        within = [each for each in node if at <= each["second"] <= at + step]
        if len(within) > 1:
            seconds = within[-1]["second"] - within[0]["second"]
            ticks = [b - a for a, b in zip(within[0]["ticks"], within[-1]["ticks"])]
            used = sum((collections.Counter(each["used"]) for each in within[1:]), collections.Counter())
            shares = (sum(ticks) - ticks[3] - ticks[4], ticks[2] + ticks[5] + ticks[6], ticks[4])

            def gain(name: str) -> float:
                first, last = (each["metrics"].get("waypost_shard_" + name, 0) for each in (within[0], within[-1]))
                return max(0, last - first) if first else 0
            line += f" |{gain('logged_bytes_total') / seconds / 1e6:5.1f}{1e3 * gain('commit_seconds_sum') / max(1, gain('commit_seconds_count')):5.0f}{gain('checkpoint_seconds_count'):2.0f}"
            line += f" {within[-1]['metrics'].get('waypost_shard_owned', -1):2.0f}" + "".join(f"{100 * each / sum(ticks):4.0f}" for each in shares) + ";"
            line += "".join(f"{used[part] / 1e9 / seconds:4.1f}" for part in PARTS) + f";{(within[-1]['faults'] - within[0]['faults']) // seconds:5}"
    print(line)
