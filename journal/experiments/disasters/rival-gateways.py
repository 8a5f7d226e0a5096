#!/usr/bin/env python3
"""Three gateways number the same 20,000 devices in their own way, 12 s apart, for one node with a small heap.
Prints the live heap, what the budget has charged and the largest classes, every 100 s.

    rival-gateways.py LAUNCHER PORT HEAP MINUTES
"""
import collections
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

launcher, port, heap, minutes = sys.argv[1:]
DEVICES, BATCH = 20_000, 4_000
home = subprocess.check_output([launcher, "--java-home"], text=True).strip()
statuses: collections.Counter[int] = collections.Counter()


def call(path: str, body: str | None = None, kind: str = "application/x-ndjson") -> str:
    headers = {"Authorization": "Bearer " + Path(folder, "admin.key").read_text().strip(), "Content-Type": kind}
    request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", body and body.encode(), headers)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as answer:
            statuses[answer.status] += 1
            return answer.read().decode()
    except urllib.error.HTTPError as refusal:
        statuses[refusal.code] += 1
        if statuses[refusal.code] == 1:
            print(refusal.read().decode()[:300], flush=True)
        return ""


def show() -> None:
    lines = subprocess.check_output([f"{home}/bin/jcmd", "-J-Xmx64m", str(node.pid), "GC.class_histogram"], text=True).splitlines()
    top = " ".join(f"{line.split()[3].split('.')[-1]}={int(line.split()[2]) >> 20}" for line in lines[3:11])
    charged = sum(float(each) for each in re.findall(r'(?m)^waypost_memory_held_bytes\{use="devices"} (\S+)', call("/metrics")))
    print(f"{time.time() - began:4.0f} s: live {int(lines[-1].split()[2]) >> 20} MB, charged {charged / 2**20:.0f}; {top}; {dict(statuses)}", flush=True)


with tempfile.TemporaryDirectory() as folder:
    node = subprocess.Popen([launcher, "node", "--data", folder, "--listen", f"127.0.0.1:{port}", "--initial-shards", "12"],
                            env={**os.environ, "WAYPOST_JAVA_OPTS": f"-Xms{heap} -Xmx{heap}"}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        time.sleep(15)
        began, shown = time.time(), 0
        for turn in range(int(minutes) * 12):
            time.sleep(max(0, began + 5 * turn - time.time()))
            if time.time() - began > 60 * int(minutes):
                break
            for gateway in range(3):
                millis = int(1000 * (began + 5 * turn - 12 * gateway))
                for first in range(0, DEVICES, BATCH):
                    call("/v1/positions", "\n".join(
                        f'{{"operator":"acme","device":"d{i}","seq":{1 + turn + 1000 * gateway},"time":{millis},"lat":{52 + i / 1e4:.5f},"lon":{21 + (turn - 2.4 * gateway) / 1e3:.5f}}}'
                        for i in range(first, first + BATCH)))
            if time.time() - began >= 100 * shown:
                shown += 1
                show()
        show()
    finally:
        node.kill()
        node.wait()
