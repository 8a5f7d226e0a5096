"""Plays the queue of .ci with the jobs' declared times. From the repository's root: simulate.py CORES [WORTH] [-v]"""

import heapq
import sys

sys.path.insert(0, ".ci")
import jobs
from cores import Cores, turn

count, worth = int(sys.argv[1]), float(sys.argv[2]) if sys.argv[2:] else 1
cores, now, running = Cores(list(range(count))), 0, []
waiting = sorted(jobs.every(count), key=lambda job: turn(job.needs))
print(f"{sum(job.needs.seconds * (job.needs.load + job.needs.own) for job in waiting) / 60:.0f} core-minutes")
while waiting or running:
    while waiting and (place := cores.take(waiting[0].needs, worth)):
        job = waiting.pop(0)
        heapq.heappush(running, (now + job.needs.seconds, job.name, place))
        if "-v" in sys.argv:
            print(now, job.name, job.needs.load, place.own, place.shared)
    now, _, place = heapq.heappop(running)
    cores.give_back(place)
print(f"{now / 60:.1f} minutes after the build")
