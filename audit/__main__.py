"""Checks waypost's promises from outside. Exits 0 only if they held."""

import argparse
import os
import shutil
import signal
import socket
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from .api import Api, Stuck
from .checks import Checks, p99
from .faults import Faults
from .load import Load
from .nodes import FOUNDERS, MOST_NODES, Nodes, Rig, free_port
from .readers import Receiver
from .record import Record, Recorder
from .run import Run
from .tamper import all_are_caught

SHOWN_VIOLATIONS = 5
# Of the example beside each broken check in the last lines, which may be all that a log of CI shows.
GIST_HEAD, GIST_TAIL = 300, 150


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start nodes here, and break them under load")
    given = commands.add_parser("given", help="load a running cluster, whose faults come from outside")
    for command in (local, given):
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--duration", type=float, default=480, help="seconds of load, 10 at least (480)")
        command.add_argument("--calm", type=float, default=20, help="seconds before faults, for promise 5 (20)")
        command.add_argument("--abuse", type=float, default=30, help="seconds of abuse after that, for promise 7 (30)")
        command.add_argument("--rate", type=int, default=0, help="positions a second that bench adds (0)")
        command.add_argument("--devices", type=int, default=70, help="in each of three fleets (70)")
        command.add_argument("--dir", type=Path, help="a new folder for the record; else it is kept only on failure")
        command.add_argument("--tamper", action="store_true", help="then do as the command tamper does")
    local.add_argument("--waypost", type=Path, default=Path(__file__).parent.parent / "waypost", help="the launcher")
    local.add_argument("--nodes", type=int, choices=range(FOUNDERS, MOST_NODES + 1), default=FOUNDERS, help="(3)")
    local.add_argument("--port", type=int, help="the first of 50 ports (free ones)")
    local.add_argument("--faults", nargs="*", choices=Faults.NAMES, default=Faults.NAMES, help="(all)")
    local.add_argument("--cpus", nargs="*", default=[], help="the processors of each node, such as 0,1 2,3 4,5 (all)")
    given.add_argument("--waypost", type=Path, help="a launcher, to compare with replay and for --rate")
    given.add_argument("--url", default=os.environ.get("WAYPOST_URL"), required="WAYPOST_URL" not in os.environ)
    given.add_argument("--key", default=os.environ.get("WAYPOST_KEY"), required="WAYPOST_KEY" not in os.environ)
    given.add_argument("--webhook", help="HOST:PORT on this machine, which the nodes' --sink-networks must allow")
    commands.add_parser("check", help="check a record again").add_argument("record", type=Path)
    commands.add_parser("tamper", help="show that planted faults are caught").add_argument("record", type=Path)
    options = parser.parse_args()
    if options.command == "given" and options.rate and not options.waypost:
        parser.error("--rate needs --waypost")
    return options


def sit_out(admin: Api, end: float) -> None:
    """Faults from outside may come at any time until the load ends. Then the cluster must heal."""
    with admin.calm.stopped():
        time.sleep(max(0, end - time.monotonic()))
        admin.await_healthy()


def make_record(options: argparse.Namespace, folder: Path) -> None:
    with ExitStack() as cleanup:
        recorder = Recorder(folder / "record.ndjson")
        cleanup.callback(recorder.close)
        launcher = options.waypost and options.waypost.absolute()
        nodes, receiver, load = None, None, None
        try:
            if options.command == "local":
                stalls = bool({*options.faults} & {*Faults.OF_DISKS})
                cuts = stalls or bool({*options.faults} & {*Faults.OF_LINKS})
                claim = cleanup.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                rig = Rig(launcher, options.port or free_port(claim), options.cpus, cuts, stalls)
                nodes = Nodes(rig, folder, recorder)
                cleanup.callback(nodes.close)
                admin, webhook = nodes.found(options.nodes), "127.0.0.1:0"
                faults = partial(Faults(nodes, options.seed, recorder).run, options.faults)
            else:
                admin, webhook = Api(options.url.split(","), options.key, recorder), options.webhook
                faults = partial(sit_out, admin)
            if webhook:
                host, _, port = webhook.rpartition(":")
                receiver = Receiver(host, int(port), recorder)
                threading.Thread(target=receiver.serve_forever, daemon=True).start()
            if options.rate:
                load = Load(launcher, admin, folder, options.seed, options.rate, options.duration)
                cleanup.callback(load.close)
                load.await_warm()
            run = Run(admin, receiver, options.seed, options.devices, options.duration)
            run.play(options.calm, options.abuse, faults)
            if load:
                load.finish()
            if nodes and options.faults:
                nodes.rotate_and_restart()
            run.finish(launcher, folder)
        except Stuck as stuck:
            recorder.add("stuck", cause=str(stuck))


def gist(violation: str) -> str:
    line = " ".join(violation.split())
    return line if len(line) <= GIST_HEAD + GIST_TAIL else f"{line[:GIST_HEAD]} ... {line[-GIST_TAIL:]}"


def promises_held(path: Path) -> bool:
    record = Record(path)
    checks = Checks(record)
    broken = []
    for check in checks.all():
        verdicts = list(check())
        wrong = [verdict for verdict in verdicts if verdict]
        if wrong:
            broken.append((check.__name__, wrong))
        outcome = f"BROKEN {len(wrong)} of" if wrong else "held" if verdicts else "not exercised"
        print(f"{check.__name__:15} {outcome} {len(verdicts) or ''}")
        for violation in wrong[:SHOWN_VIOLATIONS]:
            print(f"    {violation[:1500]}")
    for name, delays in [("calm p99", checks.delays_s(abused=False)), ("abused p99", checks.delays_s(abused=True))]:
        print(f"{name:15} {p99(delays):.2f} s" if delays else f"{name:15} none")
    for abuse in record.of("abuse"):
        print(f"{abuse['name']:15} {abuse['tally']}")
    for load in record.of("load"):
        print(load["last_line"])
    if loads := [each["load"] for each in record.of("machine")]:
        print(f"machine's load  {loads[0]:.0f} at first, {max(loads):.0f} at most, on {os.cpu_count()} processors")
    print(f"faults          {dict(Counter(fault['name'] for fault in record.of('fault')))}")
    print(f"stories told    {len(record.of('story'))}, and {len(record.of('story_void'))} too delayed to judge")
    for name, wrong in broken:
        print(f"{name} ({len(wrong)}): {gist(wrong[0])}")
    names = ", ".join(name for name, _ in broken)
    print(f"PROMISES BROKEN ({names}): see {path}" if broken else "promises held")
    return not broken


def main() -> bool:
    options = parse()
    if options.command in ("check", "tamper"):
        return (promises_held if options.command == "check" else all_are_caught)(options.record)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if options.dir:
        options.dir.mkdir(parents=True)
    folder = options.dir or Path(tempfile.mkdtemp(prefix="waypost-audit-"))
    make_record(options, folder)
    record = folder / "record.ndjson"
    passed = promises_held(record) and (not options.tamper or all_are_caught(record))
    if passed and not options.dir:
        shutil.rmtree(folder)
    return passed


sys.exit(0 if main() else 1)
