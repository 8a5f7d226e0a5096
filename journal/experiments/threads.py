#!/usr/bin/env python3
"""Runs `day` on three nodes that share the caller's cores, and prints each kind of thread's CPU time and wake-ups.

    threads.py LAUNCHER OUT [--scale 0.05] [--rate N] [--shards N] [--warm 50] [--window 30] [--profiler LIB] [BENCH OPTIONS]

Any scale has the frames and entries of scale 1, so times are given as ns a position at 803,000 a second.
It also counts the bytes that pass between the nodes' sockets. No alert is checked.
"""
import argparse
import collections
import json
import os
import re
import secrets
import shutil
import subprocess
import time
import urllib.request
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
for name in ("launcher", "out"):
    parser.add_argument(name, type=lambda path: Path(path).absolute())
for name, default in (("scale", "0.05"), ("rate", 0), ("shards", 0), ("warm", 50), ("window", 30), ("heap", "1500m"),
                      ("bench-heap", "4g"), ("port", int(os.environ.get("PORT", 14000))), ("profiler", ""), ("event", "cpu")):
    parser.add_argument("--" + name, default=default, type=type(default))
args, for_bench = parser.parse_known_args()

KINDS = [(name, re.compile(pattern)) for name, pattern in (
    ("apply", r"shard-\d+-a|shard-help"), ("clients", "vert|ingest"), ("owners", r"shard-\d+-o"), ("Ratis", "^[0-9a-f]{8}"),
    ("peers-log", "peers-log"), ("peers", "peers"), ("virtual", "ForkJoin"), ("store", r"shard-\d+-"),
    ("collector", "GC Thr|G1 |VM Thr"), ("compiler", "C[12] Comp"), ("other", ""))]
addresses = [f"127.0.0.1:{args.port + 10 * i}" for i in range(3)]
shutil.rmtree(args.out, ignore_errors=True)
args.out.mkdir(parents=True)
started: list[subprocess.Popen[bytes]] = []
seen: dict[Path, tuple[str, int, int]] = {}


def start(log: str, env: dict[str, str], *command: object) -> None:
    started.append(subprocess.Popen([args.launcher, *map(str, command)], env={**os.environ, **env},
                                    stdout=(args.out / log).open("w"), stderr=subprocess.STDOUT))


def key() -> str:
    return str((args.out / "0/admin.key").read_text().strip())


def get(address: str, path: str) -> str:
    request = urllib.request.Request(f"http://{address}{path}", headers={"Authorization": f"Bearer {key()}"})
    return str(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=9).read().decode())


def is_healthy() -> bool:
    try:
        return bool(json.loads(get(addresses[0], "/v1/cluster"))["healthy"])
    except OSError:
        return False


def counts() -> collections.Counter[tuple[str, str]]:
    found: collections.Counter[tuple[str, str]] = collections.Counter()
    for task in (task for node in started[:3] for task in Path(f"/proc/{node.pid}/task").iterdir()):
        try:
            kind = next(name for name, pattern in KINDS if pattern.search((task / "comm").read_text()))
            ran, _, turns = map(int, (task / "schedstat").read_text().split())
            seen[task] = kind, ran, turns
        except OSError:
            pass
    for kind, ran, turns in seen.values():
        found["ran", kind] += ran
        found["turns", kind] += turns
    ports = " or ".join(f"sport = :{args.port + 10 * i + 2}" for i in range(3))
    sockets = subprocess.check_output(["ss", "-tin", ports], text=True)
    for way in ("received", "acked"):
        found["bytes", way] = sum(map(int, re.findall(rf"bytes_{way}:(\d+)", sockets)))
    for address in addresses:
        for name, value in re.findall(r"^waypost_(peer_\w+_bytes_total\S*|peer_calls\S*|shard_commit_seconds_count\S*) (\S+)$",
                                      get(address, "/metrics"), re.M):
            found["metric", name] += round(float(value))
    return found


def profile(order: str) -> None:
    home = subprocess.check_output([args.launcher, "--java-home"], text=True).strip()
    for i, node in enumerate(started[:3] if args.profiler else ()):
        subprocess.run([f"{home}/bin/jcmd", "-J-Xmx64m", str(node.pid), "JVMTI.agent_load", args.profiler,
                        '"' + order.replace("NODE", str(i)) + '"'], stdout=subprocess.DEVNULL)


try:
    options = (f"-Xmx{args.heap} -Xms{args.heap} -XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints"
               f" -XX:+EnableDynamicAgentLoading {os.environ.get('NODE_OPTIONS', '')}")
    secret = secrets.token_hex(32)
    for i, address in enumerate(addresses):
        start(f"node-{i}.log", {"WAYPOST_SECRET": secret, "WAYPOST_JAVA_OPTS": options}, "node", "--data", args.out / str(i),
              "--listen", address, "--join", ",".join(addresses), *(("--initial-shards", args.shards) if args.shards else ()))
    while not is_healthy():
        time.sleep(0.2)
    start("bench.log", {"WAYPOST_KEY": key(), "WAYPOST_JAVA_OPTS": f"-Xmx{args.bench_heap}"}, "bench", "day", "--scale", args.scale,
          "--seed", 1, "--url", ",".join(f"http://{each}" for each in addresses), "--warm-up", "10s", "--duration",
          f"{args.warm + args.window + 40}s", *(("--rate", args.rate) if args.rate else ()), *for_bench)
    while not re.search(r"0- *10 s:", (args.out / "bench.log").read_text()) and started[3].poll() is None:
        time.sleep(0.2)
    time.sleep(args.warm - 10)
    before, began = counts(), time.time()
    time.sleep(args.window)
    grown, seconds = counts(), time.time() - began
    grown.subtract(before)
    windows = re.findall(r"([\d,]+) positions/s.*alert (\d+) ms", (args.out / "bench.log").read_text())[-max(1, args.window // 10):]
    rate = sum(int(each.replace(",", "")) for each, _ in windows) / len(windows)
    print(f"{rate:,.0f} positions a second; alerts' p99:", *(ms for _, ms in windows))
    print("ns (wake-ups a second):", ", ".join(
        f"{kind} {grown['ran', kind] / seconds / 803_000:.0f} ({grown['turns', kind] / seconds:.0f})" for kind, _ in KINDS))
    print("bytes a position:", ", ".join(f"{name} {amount / seconds / rate:.1f}" for (what, name), amount in grown.items()
                                         if (what == "bytes" or "bytes" in name) and amount / seconds / rate > 0.05))
    print("a second:", ", ".join(f"{name.replace('peer_calls_total', '')} {amount / seconds:.0f}" for (what, name), amount
                                 in grown.items() if what == "metric" and "bytes" not in name and amount / seconds > 9), flush=True)
    profile("start,event=cpu,interval=1ms,threads" if args.event == "cpu" else "start,event=alloc,alloc=64k,threads")
    time.sleep(20 if args.profiler else 0)
    profile(f"stop,collapsed,total,threads,file={args.out}/stacks-NODE.txt")
finally:
    for each in started:
        each.kill()
        each.wait()
    for i in range(3):
        shutil.rmtree(args.out / str(i), ignore_errors=True)
