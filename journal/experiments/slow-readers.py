#!/usr/bin/env python3
"""A second operator's delays while 3,000 slow feed readers arrive at one of three nodes of one core each.

    slow-readers.py LAUNCHER FOLDER PORT [LIBASYNCPROFILER]

The second operator does everything through that node: every 50 ms it posts a position that raises an alert.
"""
import http.client
import json
import os
import secrets
import shutil
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

launcher, work, port = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3])
cores = sorted(os.sched_getaffinity(0))[:3]
addresses = [f"127.0.0.1:{port + 10 * i}" for i in range(3)]
ZONE = json.dumps({"type": "Feature", "id": "z", "properties": {"radius_m": 200}, "geometry": {"type": "Point", "coordinates": [21, 52]}})
local = threading.local()


def call(key, method, path, body=None, node=0):
    for _ in range(60):
        try:
            link = local.__dict__.setdefault(str(node), http.client.HTTPConnection(addresses[node], timeout=60))
            link.request(method, "/v1/" + path, body, {"Authorization": f"Bearer {key}", "Content-Type": "application/json"})
            answer = link.getresponse()
            text = answer.read()
            if answer.status < 300:
                return json.loads(text)
        except OSError:
            local.__dict__.pop(str(node), None)
        time.sleep(0.5)
    raise OSError(f"{path}: {text}")


def rows(devices, seq):
    now = int(time.time() * 1000)
    return "\n".join(json.dumps({"device": f"d{i}", "seq": seq, "time": now, "lat": 52 if seq % 2 else 52.01, "lon": 21}) for i in devices)


sent, delays, over = {}, [], threading.Event()


def post(key, device):
    began = time.time()
    for seq in range(1, 10**6):
        due = began + seq - 1 + device / 20
        if over.wait(max(0, due - time.time())):
            return
        sent[f"d{device}", seq] = due
        call(key, "POST", "positions", rows([device], seq))


def follow(key):
    cursor = "start"
    while not over.is_set():
        page = call(key, "GET", f"alerts?wait=2&cursor={cursor}")
        cursor = page["cursor"]
        delays.extend((sent[a["device"], a["seq"]], time.time() - sent[a["device"], a["seq"]]) for a in page["alerts"])


def profile(order):
    if len(sys.argv) > 4:
        subprocess.run(["jcmd", "-J-Xmx64m", str(nodes[0].pid), "JVMTI.agent_load", sys.argv[4], f'"{order}"'], stdout=subprocess.DEVNULL)


shutil.rmtree(work, ignore_errors=True)
work.mkdir()
options = f"-Xmx2g -XX:+EnableDynamicAgentLoading -Xlog:gc:{work}/gc-%p.log"
env = {**os.environ, "WAYPOST_SECRET": secrets.token_hex(32), "WAYPOST_JAVA_OPTS": options}
nodes = [subprocess.Popen(["taskset", "-c", str(core), launcher, "node", "--data", work / str(i), "--listen", addresses[i],
                           "--join", ",".join(addresses), "--initial-shards", "3"], env=env, stdout=(work / f"{i}.log").open("w"), stderr=subprocess.STDOUT)
         for i, core in enumerate(cores)]
os.sched_setaffinity(0, cores[1:])
try:
    while nodes[0].poll() is None and not (work / "0/admin.key").exists():
        time.sleep(0.5)
    admin = (work / "0/admin.key").read_text().strip()
    while not call(admin, "GET", "cluster")["healthy"]:
        time.sleep(0.5)
    abuser, other = (call(admin, "POST", "operators", json.dumps({"name": name, "strict": True}))["key"] for name in ("abuser", "other"))
    for key in abuser, other:
        call(key, "POST", "zones", ZONE)
    for target, args in [(follow, (other,)), *((post, (other, device)) for device in range(20))]:
        threading.Thread(target=target, args=args, daemon=True).start()
    for seq in range(1, 10):
        call(abuser, "POST", "positions", rows(range(20_000), seq))
    time.sleep(12)
    profile("start,event=itimer,interval=2ms,threads")
    began = time.time()
    readers = []
    for i in range(3000):
        reader = socket.socket()
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        reader.connect(("127.0.0.1", port))
        reader.send(f"GET /v1/alerts?format=sse&{'cursor=now' if i % 2 else 'limit=30000'} HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer {abuser}\r\n\r\n".encode())
        readers.append(reader)
    print(f"connected in {time.time() - began:.1f} s")
    for seq in range(1, 21):
        call(abuser, "POST", "positions", rows(range(-100, 0), seq), node=1)
        time.sleep(1)
        if seq == 6:
            profile(f"stop,collapsed,threads,file={work}/stacks.txt")
    over.set()
    seconds = range(-5, int(time.time() - began))
    print("slowest ms of each second:", *(int(1000 * max((d for at, d in delays if s <= at - began < s + 1), default=0)) for s in seconds))
    during = sorted(d for at, d in delays if at >= began)
    print(f"p99 {1000 * during[len(during) * 99 // 100]:.0f} ms of {len(during)}")
    statuses = {}
    for reader in readers:
        reader.setblocking(False)
        try:
            status = reader.recv(12)[9:].decode()
        except OSError:
            status = "none"
        statuses[status] = statuses.get(status, 0) + 1
    print(statuses)
finally:
    for node in nodes:
        node.kill()
