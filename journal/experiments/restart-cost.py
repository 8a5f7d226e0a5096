#!/usr/bin/env python3
"""Plays `day` on three nodes, profiles them, kills all and starts them again. It needs three cores.

    restart-cost.py LAUNCHER OUT [--scale 0.04] [--port N] [--kill-at 130] [--profiler libasyncProfiler.so]

It prints what checkpoints and saves took up to the kill, and how late alerts came after it. OUT gets the logs and stacks.
"""
import argparse
import csv
import json
import os
import re
import secrets
import shutil
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
for name in ("launcher", "out"):
    parser.add_argument(name, type=lambda path: Path(path).absolute())
for name, default in (("scale", "0.04"), ("port", 14000), ("kill-at", 130), ("after", 50), ("heap", "1500m"), ("profiler", "")):
    parser.add_argument("--" + name, default=default, type=type(default))
parser.add_argument("--drop-saves", action="store_true", help="delete them before the nodes start again")
args = parser.parse_args()

FROM_S = 30
addresses = [f"127.0.0.1:{args.port + 10 * i}" for i in range(3)]
secret = secrets.token_hex(32)
nodes: dict[int, subprocess.Popen[bytes]] = {}
args.out.mkdir(parents=True)


def start(i: int) -> None:
    options = f"-Xmx{args.heap} -Xms{args.heap} -XX:+EnableDynamicAgentLoading"
    nodes[i] = subprocess.Popen(
        [args.launcher, "node", "--data", args.out / str(i), "--listen", addresses[i], "--join", ",".join(addresses), "--initial-shards", "6"],
        env={**os.environ, "WAYPOST_SECRET": secret, "WAYPOST_JAVA_OPTS": options},
        stdout=(args.out / f"node-{i}.log").open("a"), stderr=subprocess.STDOUT)


def key() -> str:
    return (args.out / "0/admin.key").read_text().strip()


def get(node: int, path: str) -> str:
    request = urllib.request.Request(f"http://{addresses[node]}{path}", headers={"Authorization": f"Bearer {key()}"})
    return str(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10).read().decode())


def is_healthy() -> bool:
    try:
        return bool(json.loads(get(0, "/v1/cluster"))["healthy"])
    except OSError:
        return False


def counts() -> dict[str, float]:
    found: dict[str, float] = {}
    for i, node in nodes.items():
        lines = get(i, "/metrics").splitlines() + Path(f"/proc/{node.pid}/io").read_text().splitlines()
        for line in lines:
            if re.match(r"write_bytes|waypost_(shard_(save|checkpoint|diverg)|peer_request_bytes.*raft.1)", line) and not re.search("bucket|_max", line):
                name, value = line.rsplit(" ", 1)
                found[name] = found.get(name, 0) + float(value)
    return found


def profiler(order: str) -> None:
    for i, node in nodes.items():
        if args.profiler:
            subprocess.run([os.environ["JAVA_HOME"] + "/bin/jcmd", "-J-Xmx64m", str(node.pid), "JVMTI.agent_load", args.profiler,
                            '"' + order.replace("NODE", str(i)) + '"'], stdout=subprocess.DEVNULL)


def watch(began: float) -> None:
    time.sleep(began + FROM_S - time.time())
    profiler("start,event=cpu,interval=4ms,threads")
    before = counts()
    time.sleep(began + args.kill_at - 4 - time.time())
    for name, value in counts().items():
        print(f"{name} {value - before.get(name, 0):.2f}", flush=True)
    profiler(f"stop,collapsed,total,threads,file={args.out}/stacks-NODE.txt")
    time.sleep(max(0.0, began + args.kill_at - time.time()))
    for node in nodes.values():
        node.kill()
        node.wait()
    for save in args.out.glob("*/state/raft/groups/*/save") if args.drop_saves else ():
        save.unlink()
    time.sleep(1)
    for i in range(3):
        start(i)


try:
    for i in range(3):
        start(i)
    while not is_healthy():
        time.sleep(0.5)
    command = [args.launcher, "bench", "day", "--scale", args.scale, "--seed", "1", "--disturbed", "--timeline", args.out / "timeline.csv",
               "--url", ",".join(f"http://{each}" for each in addresses), "--warm-up", f"{FROM_S}s", "--duration", f"{args.kill_at + args.after - FROM_S}s"]
    with subprocess.Popen(command, env={**os.environ, "WAYPOST_KEY": key(), "WAYPOST_JAVA_OPTS": "-Xmx3g"},
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        for line in bench.stdout or ():
            if re.match(r" *0- *10 s:", line):
                threading.Thread(target=watch, args=(time.time() - 10,), daemon=True).start()
            elif line.startswith("bench"):
                print(line.rstrip(), flush=True)
    rows = [row for row in csv.DictReader((args.out / "timeline.csv").open()) if row["kind"] == "prompt_alert" and int(row["second"]) >= args.kill_at]
    print("slowest alert after the kill:", max(int(float(row["max_ms"])) for row in rows), "ms")
    for i in range(3):
        print(*(line for line in (args.out / f"node-{i}.log").open() if re.search("to catch up with shard|WARN|ERROR", line)), end="")
finally:
    for i, node in nodes.items():
        node.kill()
        node.wait()
        shutil.rmtree(args.out / str(i), ignore_errors=True)
