#!/usr/bin/env python3
"""Prints a run's timeline from the records of watch.py.

    report.py STEP FROM TO FOLDER...           latencies and all machines' cores, every STEP seconds
    report.py nodes FROM TO FOLDER...          each machine over that stretch
    report.py logs FROM TO FOLDER...           the nodes' logs and long pauses
    report.py METRIC-PATTERN FROM TO FOLDER... the nodes' metrics: their sum at the end, and growth a second
"""
import collections
import csv
import json
import re
import sys
from datetime import datetime
from pathlib import Path

what, first, last = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
folders = [Path(each) for each in sys.argv[4:] if Path(each, "samples").exists()]
generators = [each for each in folders if (each / "zero").exists()]
nodes = [each for each in folders if each not in generators]
zero = int((generators[0] / "zero").read_text())
samples = {each: [json.loads(line) for line in (each / "samples").read_text().splitlines() if line.endswith("}")] for each in folders}
PARTS = ("judging", "sockets", "virtual", "raft", "store", "owner", "collector", "compiler", "other", "queued")


def stretch(folder: Path, began: int, ended: int) -> collections.Counter[str]:
    """Cores by thread and by kind, and each metric's growth a second. `=NAME` is a metric's last value."""
    within = [each for each in samples[folder] if began <= each["time"] - zero <= ended]
    found: collections.Counter[str] = collections.Counter()
    if len(within) < 2:
        return found
    seconds = within[-1]["time"] - within[0]["time"]
    for each in within[1:]:
        found.update({part: nanos / 1e9 / seconds for part, nanos in each["used"].items()})
    user, nice, kernel, idle, disk, irq, soft, stolen = ((b - a) / 100 / seconds for a, b in zip(within[0]["ticks"], within[-1]["ticks"]))
    found.update(user=user + nice, kernel=kernel, network=irq + soft, disk=disk, stolen=stolen, idle=idle,
                 faults=(within[-1]["faults"] - within[0]["faults"]) / seconds, free_gb=within[-1]["disk_free"] / 1e9,
                 anon_gb=int(within[-1]["memory"].get("Anon", 0)) / 1e6)
    told = [each for each in within if each["metrics"]]
    for name, value in told[-1]["metrics"].items() if told else ():
        found["=" + name] = value
        found[name] = max(0, value - told[0]["metrics"].get(name, 0)) / max(1, told[-1]["time"] - told[0]["time"])
    return found


def describe(found: collections.Counter[str]) -> str:
    kinds = " ".join(f"{found[kind]:5.1f}" for kind in ("user", "kernel", "network", "disk", "stolen", "idle"))
    return kinds + " |" + " ".join(f"{found[part]:5.1f}" for part in PARTS)


def total(some: list[Path], began: int, ended: int) -> collections.Counter[str]:
    return sum((stretch(each, began, ended) for each in some), collections.Counter())


HEAD = "cores: user kernel network disk stolen idle | " + " ".join(PARTS)
if what == "logs":
    lines = [(datetime.fromisoformat(line[:24]).timestamp() - zero, node.name, line[25:220])
             for node in nodes for line in (node / "log").read_text().splitlines() if re.match(r"\d{4}-", line)]
    lines += [(int(line[1:14]) / 1000 - zero, each.name, line[18:]) for each in folders for line in (each / "gc.log").read_text().splitlines()
              if re.search(r"Pause.* (\d{4,}|[3-9]\d\d)\.\d+ms", line)]
    print("\n".join(f"{at:6.1f} {name} {text}" for at, name, text in sorted(lines) if first <= at < last))
elif what == "nodes":
    print("machine, loop s,", HEAD, "| owned, ms a save, sinks' lag s, major faults, GB anonymous, GB of disk free")
    for each in folders:
        found = stretch(each, first, last)
        print(f"{each.name:7} {(each / 'loop').read_text().strip()}", describe(found), f"| {found['=shard_owned']:2.0f}",
              f"{1e3 * found['save_seconds_sum'] / max(1e-9, found['save_seconds_count']):6.0f} {found['=sink_lag_seconds']:5.1f}",
              f"{found['faults']:6.0f} {found['anon_gb']:5.1f} {found['free_gb']:5.1f}")
elif what.isdigit():
    rows = [row for each in generators if (each / "timeline.csv").exists() for row in csv.DictReader((each / "timeline.csv").open())]
    print("second, ms: alerts' p50, p99, slowest, acknowledgements' p99, edits' p99 | webhooks a second, their lag s, shards |", HEAD, "| generators' cores")
    for at in range(first, last, int(what)):
        def worst(kind: str, column: str) -> int:
            return int(max((float(row[column]) for row in rows if row["kind"] == kind and at <= int(row["second"]) < at + int(what)), default=0))
        found, load = total(nodes, at, at + int(what)), total(generators, at, at + int(what))
        lag = max(stretch(each, at, at + int(what))["=sink_lag_seconds"] for each in nodes)
        print(f"{at:4}", *(f"{worst(*each):6}" for each in (("prompt_alert", "p50_ms"), ("prompt_alert", "p99_ms"), ("prompt_alert", "max_ms"),
                                                            ("acknowledgement", "p99_ms"), ("edit", "p99_ms"))),
              f"|{found['sink_delivered_total']:7.0f} {lag:5.1f} {found['=shard_owned']:2.0f} |", describe(found),
              f"| {load['user'] + load['kernel'] + load['network']:4.1f}")
else:
    found = total(nodes, first, last)
    for name in sorted(name[1:] for name in found if name[0] == "=" and re.search(what, name)):
        print(f"{found['=' + name]:18.1f} {found[name]:14.2f}/s {name}")
