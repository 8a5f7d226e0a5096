#!/usr/bin/env python3
"""Times one node's start after a kill under load, until it owns all its shards, with no load meanwhile.

    start-time.py prepare LAUNCHER FOLDER PORT [SCALE [SHARDS]]    loads a node, and kills it 50 s into the load
    start-time.py time LAUNCHER FOLDER PORT [JAVA OPTION]...       starts it from a copy of that, and prints the phases

At scale 0.33 with four shards, it owns what each of three nodes does at scale 1.
"""
import os
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

what, launcher, folder, port, *more = sys.argv[1:]
saved, copy = Path(folder, "saved"), Path(folder, "copy")


def start(data: Path, options: list[str], *arguments: str) -> subprocess.Popen[str]:
    return subprocess.Popen([launcher, "node", "--data", data, "--listen", f"127.0.0.1:{port}", *arguments], text=True,
                            env={**os.environ, "WAYPOST_JAVA_OPTS": " ".join(["-Xms3g -Xmx5g", *options])},
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


if what == "prepare":
    scale, shards = [*more, *["0.33", "4"][len(more):]]
    shutil.rmtree(saved, ignore_errors=True)
    node = start(saved, [], "--initial-shards", shards)
    next(line for line in node.stdout if "is serving" in line)
    bench = subprocess.Popen([launcher, "bench", "day", "--scale", scale, "--duration", "120s", "--url", f"http://127.0.0.1:{port}"], text=True,
                             env={**os.environ, "WAYPOST_JAVA_OPTS": "-Xmx7g", "WAYPOST_KEY": (saved / "admin.key").read_text().strip()},
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    for line in bench.stdout:
        print(line.rstrip(), flush=True)
        if line.startswith(" 40- 50"):
            break
    node.kill()
    bench.kill()
    sys.exit()

shutil.rmtree(copy, ignore_errors=True)
subprocess.run(["cp", "-a", saved, copy], check=True)
subprocess.run([launcher, "cluster", "override", "--data", copy, "--confirm"], check=True, capture_output=True)
subprocess.run(["sync", *(file for file in copy.rglob("*") if file.is_file())], check=True)
shards = len(list(saved.glob("**/raft/groups/shard-*")))
began = time.monotonic()
node, owned, phases = start(copy, more), 0, []
patience = threading.Timer(40, node.kill)
patience.start()
for line in node.stdout:
    if "is serving" in line or "its save" in line or "Now the owner" in line:
        phases.append(f"{'serves' if 'serving' in line else 'save' if 'save' in line else 'owns'} {time.monotonic() - began:.1f}")
    elif "INFO" not in line:
        print(line.rstrip())
    owned += "Now the owner" in line
    if owned == shards:
        break
ticks = Path(f"/proc/{node.pid}/stat").read_text().split()[13:15]
node.kill()
node.wait()
patience.cancel()
print(", ".join(phases), f"| {sum(map(int, ticks)) / 100:.1f} CPU-seconds")
