"""Plays seeded trips of trackers with a sound counter and clock through `waypost replay`, and checks what must hold.

Each trip has a twin, which sends the same positions once each, in order and on time. Both are judged by strict and by
default rules, for alerts and for visits. Strict results are compared with this program's own model, and default
results with the twin's. Of the engine's order rules it knows only the waits that the manual states.

  a-alerts     every position came surely within its wait, but the alerts differ (promise 6)
  b-epoch      an alert has a new epoch
  b-false      no position of the trip has an alert's time and place, or that place is on the wrong side
  b-seq        an alert has another `seq` than its position, and so another id
  b-repeated   an alert is logged twice (promise 2)
  b-order      a pair's alerts do not alternate, or go back in device order or in time (promises 3 and 4)
  b-state      the log has the device in other zones than a position that came in time (promise 3)
  c-visits     the final visits have other zones, times or dwell (promise 8)
  d-named      the trip is named as a guess
  twin         the twin itself fails one of these

Real visits that get no alerts are given as a rate, and fail nothing. With no `time` a position is timed by its
arrival, so only its strict enters, exits and zones are compared. Default alerts are not compared if one is `presumed`.
Exits 1 if a check fails, and 2 if `replay` does.
"""

from __future__ import annotations

import argparse
import os
import subprocess
import sys
from pathlib import Path

from .ceilings import within_ceilings
from .play import ReplayFailed, TRIPS_IN_A_FILE, judge_all
from .report import describe, failing, report, report_beside, share, write_failures
from .tamper import check_checker


def absolute(path: str) -> str:
    return os.path.abspath(path)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("launcher", type=absolute)
    parser.add_argument(
        "--seed", type=int, default=1, metavar="N", help="the first trip's seed; the others count on from it"
    )
    parser.add_argument("--trips", type=int, default=5000, metavar="N")
    parser.add_argument("--only", type=int, metavar="SEED", help="play one trip, and show its arrivals and faults")
    parser.add_argument(
        "--write", type=Path, metavar="DIR", help="keep the failing trips, or the only one, as files for replay"
    )
    parser.add_argument(
        "--beside", type=absolute, metavar="OTHER_LAUNCHER", help="list trips that only the other gets right"
    )
    parser.add_argument(
        "--check-checker", action="store_true", help="see that timely trips pass and that spoilt results fail"
    )
    parser.add_argument("--gate", action="store_true", help="fail only if a count is above that in ceilings.json")
    args = parser.parse_args()
    seeds = range(args.seed, args.seed + args.trips) if args.only is None else range(args.only, args.only + 1)
    if args.check_checker:
        return 0 if check_checker(args.launcher, seeds[:TRIPS_IN_A_FILE]) else 1

    verdicts = judge_all(args.launcher, seeds)
    failed = failing(verdicts)
    if args.only is None:
        report(verdicts)
    else:
        describe(verdicts[0])
    if args.beside:
        report_beside(verdicts, judge_all(args.beside, seeds), args.beside)
    if args.write and (kept := failed if args.only is None else verdicts):
        write_failures(args.write, kept)
    by_letter = ", ".join(f"{prefix} {len(failing(failed, prefix))}" for prefix in ("a", "b", "c", "d", "twin"))
    print(f"Failed: {share(len(failed), len(verdicts))} trips; {by_letter}")
    return int(not within_ceilings(verdicts) if args.gate else bool(failed))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (ReplayFailed, subprocess.CalledProcessError, OSError) as error:
        print(f"Could not replay: {error}", file=sys.stderr)
        sys.exit(2)
