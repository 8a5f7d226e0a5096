#!/usr/bin/env python3
"""Times the reads that used to scan, on a node that has played `bench day`: reads.py URL KEY-FILE [export]"""
import json
import statistics
import sys
import time
import urllib.request
from pathlib import Path

url, key = sys.argv[1], Path(sys.argv[2]).read_text().strip()
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get(path: str, accept: str = "application/json") -> bytes:
    request = urllib.request.Request(f"{url}/v1/{path}&operator=op0", headers={"Authorization": f"Bearer {key}", "Accept": accept})
    return bytes(opener.open(request).read())


def report(name: str, paths: list[str], accept: str = "application/json") -> None:
    millis = []
    for path in paths:
        began = time.time()
        body = get(path, accept)
        millis.append(1000 * (time.time() - began))
    print(f"{name:32} first {millis[0]:7.0f} ms, median {statistics.median(millis):7.0f} ms, {len(body):10} bytes", flush=True)


if len(sys.argv) > 3:
    for _ in range(3):
        report("export", ["visits?format=csv"], "text/csv")
        report("export with include=zone", ["visits?format=csv&include=zone"], "text/csv")
    sys.exit()
visits = json.loads(get("visits?limit=30000"))["visits"]
report("a closed visit by episode", [f"visits?episode={v['episode']}" for v in visits if v.get("exited_at")][::97][:9])
report("an open visit by episode", [f"visits?episode={v['episode']}" for v in visits if not v.get("exited_at")][::97][:9])
report("an unknown episode", ["visits?episode=0123456789abcdef"] * 5)
report("a tag that no zone has", ["visits?tag=none"] * 5)
report("a tag of a few zones", ["visits?tag=few"] * 5)
report("types=silent", ["alerts?types=silent"] * 5)
