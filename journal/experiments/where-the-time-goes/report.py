#!/usr/bin/env python3
"""Prints the tables of a record that record.py made.   report.py OUT [LEAVES]"""
import collections
import csv
import json
import re
import sys
from pathlib import Path

out = Path(sys.argv[1])
LEAVES = int(sys.argv[2]) if len(sys.argv) > 2 else 0
WARM_UP_S = 60
PARTS = [(name, re.compile(pattern)) for name, pattern in (
    ("compiler", r"CompileBroker|CompilerThre"),
    ("collector", r"^\[(GC Thread|G1 |VM Thread|Z)|WorkerThread::run|ConcurrentGCThread|VMThread::run"),
    ("reviews and look-ups", r"upkeep/(Corrector|Recaller)|record/Dossiers|^\[scan"),
    ("checkpoints, shipping segments", r"Snapshot|Engine.audit|\.capture;|Checkpoint(Sender|File|Write)|SegmentTransfer"
     r"|SegmentFolder.(fetch|readChunk)|receiveCheckpoint|callBulk|-checkpoint |-install |-receiver |CacheSweep"),
    ("engine: timers", r"Schedule\.(advance|millisUntilDue)"),
    ("engine: finding the device", r"DeviceTable\.findOrAdd"),
    ("engine: first pass", r"Arrivals\.(beginAll|putStandingFirst)"),
    ("engine: reading ahead", r"Arrivals\.announceAll|ReadAhead\."),
    ("engine: second pass", r"Arrivals\.finishAll"),
    ("engine: the rest", r"^\[(shard|slice|crew).*waypost/engine/"),
    ("history", r"^\[shard[^;]*-store|ShardHistory\.append"),
    ("feed and virtual threads", r"cluster/feed/|AlertsApi"),
    ("clients' sockets, admission", r"^\[vert|Owner\.answer"),
    ("Raft, log writes, syncs", r"SegmentedRaftLogWorker tid|^\[peers.*(ratis|cluster/raft/)"),
    ("peers' sockets, TLS", r"^\[peers"),
    ("owner, packing", r"^\[shard[^;]*-owner(?!.*ratis)"),
    ("applying, unpacking", r"^\[shard[^;]*-apply"),
    ("Raft, log writes, syncs", r"ratis|cluster/raft/|^\[[0-9a-f]{12}"),
    ("chores", r"Chore"), ("feed and virtual threads", r"^\[ForkJoin|VirtualThread"), ("chores", r""))]
THREADS = [(name, re.compile(pattern)) for name, pattern in (
    ("apply", r"shard-\d+-a"), ("clients", "vert"), ("store", r"shard-\d+-(st|ch|in)"), ("owner", r"shard-\d+-o"),
    ("Ratis", "^[0-9a-f]{8}"), ("peers", "peers"), ("virtual", "ForkJoin"), ("collector", "GC Thr|G1 |VM Thr"),
    ("compiler", "C[12] Comp"), ("other", ""))]

events = {what: float(at) for at, what in (line.split(" ", 1) for line in (out / "events").read_text().splitlines())}
load = events["ten seconds of load"] - 10
samples = [json.loads(line) for line in (out / "samples").read_text().splitlines()]
nodes = [[each for each in samples if each["node"] == i and each["metrics"]] for i in range(3)]
last_line = (out / "bench.log").read_text().splitlines()[-1]
rate = float(dict(each.split("=") for each in last_line.split() if "=" in each).get("positions_per_s", 803_000))


def metric(sample: dict, name: str) -> float:
    return sum(float(line.rsplit(" ", 1)[1]) for line in sample["metrics"] if re.match(name + "[ {]", line))


def phase(name: str, began: float, ended: float) -> None:
    print(f"\n{name}: seconds {began - load:.0f} to {ended - load:.0f} of the load")
    busy: collections.Counter[str] = collections.Counter()
    turns = 0.0
    for i, node in enumerate(nodes):
        within = [each for each in node if began <= each["time"] <= ended]
        first, last = within[0], within[-1]
        seconds = last["time"] - first["time"]
        user, nice, system, idle, disk, irq, soft, stolen = ticks = [b - a for a, b in zip(first["ticks"], last["ticks"])]
        shares = {"computing": user + nice, "kernel": system, "network": irq + soft, "disk": disk, "stolen": stolen, "idle": idle}
        queued = 0.0
        for a, b in zip(within, within[1:]):
            for tid, (thread, ran, waited, count) in b["threads"].items():
                _, ran_before, waited_before, count_before = a["threads"].get(tid, (0, 0, 0, 0))
                busy[next(group for group, pattern in THREADS if pattern.search(thread))] += (ran - ran_before) / seconds
                queued += (waited - waited_before) / seconds / 1e9
                turns += (count - count_before) / seconds

        def grown(what: str) -> float:
            return metric(last, "waypost_" + what) - metric(first, "waypost_" + what)

        means = {what: 1000 * grown(f"{what}_seconds_sum") / max(1, grown(f"{what}_seconds_count"))
                 for what in ("save", "shard_commit", "shard_apply", "shard_checkpoint")}
        print(f"  node {i}:", ", ".join(f"{what} {100 * share / sum(ticks):.1f}%" for what, share in shares.items()),
              f"| {queued:.2f} threads queued | judged {grown('engine_positions_total') / seconds:,.0f}/s",
              f"| sent {grown('peer_request_bytes_total') / seconds / 1e6:.1f} MB/s | mean ms:",
              ", ".join(f"{what} {ms:.1f}" for what, ms in means.items()))
    print("  ns a position:", ", ".join(f"{group} {ns / rate:.0f}" for group, ns in busy.most_common()),
          f"| all {busy.total() / rate:.0f} | {turns:,.0f} switches a second")


print(last_line)
print(f"healthy after {events['healthy'] - events['start']:.1f} s")
for i, node in enumerate(nodes):
    size = metric(node[-1], "waypost_catalog_size_bytes")
    has_zones = next(each["time"] for each in node if metric(each, "waypost_catalog_size_bytes") >= 0.999 * size)
    saves = [(b["time"], (metric(b, "waypost_save_seconds_sum") - metric(a, "waypost_save_seconds_sum"))
              / max(1, metric(b, "waypost_save_seconds_count") - metric(a, "waypost_save_seconds_count")))
             for a, b in zip(node, node[1:])]
    slow_until = max((at for at, mean in saves if mean > 0.25), default=load)
    print(f"node {i}: has all zones after {has_zones - events['healthy']:.0f} s; saves take over 250 ms until second"
          f" {slow_until - load:.0f}; {len(node[-1]['threads'])} threads")
phase("Zones", events["healthy"], has_zones)
phase("Cold", load, load + 20)
phase("Warming", load + 20, load + WARM_UP_S)
phase("Warm", load + WARM_UP_S, events["profiler start"])
print()
rows = list(csv.DictReader((out / "timeline.csv").open()))
for kind in sorted({row["kind"] for row in rows}):
    print(kind, "p50/p99 ms:", " ".join(f"{row['second']}s={float(row['p50_ms']):.0f}/{float(row['p99_ms']):.0f}"
                                        for row in rows if row["kind"] == kind and int(row["second"]) % 10 == 2))

positions = (events["profiler stop"] - events["profiler start"]) * rate
parts: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
for file in out.glob("stacks-*.txt"):
    for line in file.open():
        stack, amount = line.rsplit(" ", 1)
        leaf = next((frame for frame in reversed(stack.split(";")) if "waypost" in frame), re.sub(r"\d+", "", stack.split(";")[0]))
        parts[next(name for name, pattern in PARTS if pattern.search(stack))][leaf] += int(amount) / positions
print(f"\nFor each position, under the profiler: {sum(each.total() for each in parts.values()):.0f}")
for name, leaves in sorted(parts.items()):
    print(f"{leaves.total():6.0f}  {name}")
    for leaf, amount in leaves.most_common(LEAVES):
        print(f"        {amount:6.1f} {leaf.replace('dev/waypost/', '')}")
