#!/usr/bin/env python3
"""Creates and deletes job zones on one node, and measures its memory, its edits and its restart.

    job-zones.py WAYPOST FOLDER PORT
"""
import http.client
import os
import re
import subprocess
import sys
import time

waypost, folder, port = sys.argv[1:]
BATCH = 10_000


def up():
    began = time.time()
    subprocess.run([waypost, "cluster", "up", "--dir", folder, "--nodes", "1", "--port", port, "--wait"],
                   check=True, capture_output=True)
    return time.time() - began


def pid():
    return int(open(f"{folder}/node-0.pid").read())


def state():
    status = open(f"/proc/{pid()}/status").read()
    anon, mapped = (int(re.search(name + r":\s+(\d+)", status)[1]) >> 10 for name in ("RssAnon", "RssFile"))
    ticks = sum(map(int, open(f"/proc/{pid()}/stat").read().split()[13:15]))
    return f"{anon} MB anonymous, {mapped} MB mapped, {ticks / 100} CPU-s"


def call(method, path, body=None):
    link = http.client.HTTPConnection("127.0.0.1", int(port))
    link.request(method, "/v1/" + path, body, {"Authorization": "Bearer " + key})
    answer = link.getresponse()
    assert answer.status < 300, answer.read()


up()
key = re.search(r"WAYPOST_KEY=['\"]?([\w-]+)", open(f"{folder}/env").read())[1]
done = 0
try:
    for total in (0, 200_000, 2_000_000):
        for first in range(done, total, BATCH):
            ids = range(first, first + BATCH)
            call("POST", "zones", "id,lat,lon,radius\n"
                 + "".join(f"job{i},{50 + i % 1999 / 500},{20 + i % 2003 / 500},50\n" for i in ids))
            call("POST", "zones", "".join('{"id":"job%d","geometry":null}\n' % i for i in ids))
        done = total
        time.sleep(8)
        print(f"{total}: before the restart {state()}")
        os.kill(pid(), 9)
        time.sleep(1)
        print(f"{total}: restart {up():.1f} s, {state()}")
        times = []
        for i in range(100):
            began = time.time()
            call("PUT", f"zones/one{total}-{i}", "lat,lon,radius\n52,21,50")
            call("DELETE", f"zones/one{total}-{i}")
            times.append((time.time() - began) * 500)
        print(f"{total}: an edit {sorted(times)[50]:.1f} ms", flush=True)
finally:
    subprocess.run([waypost, "cluster", "down", "--dir", folder], capture_output=True)
