"""Builds a copy of the checkout once, and runs the jobs of jobs.py on it."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
import time
from fnmatch import fnmatchcase
from pathlib import Path

import jobs
import sources
from cores import claim
from jobs import Job
from runner import Runner

QUICK_CORES = 8


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=".ci/run", description="Runs every check and test, or some of them.")
    parser.add_argument("names", nargs="*", metavar="JOB", help="`quick`, or names of jobs, which may hold a *")
    parser.add_argument("--since", metavar="COMMIT", help="what `quick` compares with (the upstream branch, or main)")
    parser.add_argument("--list", action="store_true", help="only name the jobs")
    return parser.parse_args()


def chosen(names: list[str], cores: int) -> list[Job]:
    every = jobs.every(cores)
    quick = jobs.quick(cores, []) + jobs.quick(cores, sources.modules())
    known = list({job.name: job for job in quick + every}.values())
    for name in names:
        if not any(fnmatchcase(job.name, name) for job in known):
            sys.exit(f"No job is named {name}. `.ci/run --list` names them.")
    return [job for job in known if any(fnmatchcase(job.name, name) for name in names)] if names else every


def copy_checkout(work: Path) -> Path:
    """So the checkout can be edited meanwhile, and two runs share no file."""
    work.chmod(0o755)  # One example runs as another user.
    if (shared := sources.ROOT.parent / "shared").is_dir():
        (work / "shared").symlink_to(shared.resolve())
    for file in sources.files():
        (work / "tree" / file).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(sources.ROOT / file, work / "tree" / file, follow_symlinks=False)
    return work / "tree"


def write_times(runner: Runner, logs: Path) -> set[str]:
    """Returns the classes of which some test ran."""
    (logs / "jobs.tsv").write_text("job\tpassed\tbegan_s\twall_s\tcpu_s\n" + "".join(
        f"{each.job.name}\t{each.passed}\t{each.began_s:.0f}\t{each.wall_s:.0f}\t{each.cpu_s:.0f}\n"
        for each in runner.outcomes))
    rows = []
    for file in logs.glob("*.classes"):
        for line in file.read_text().splitlines():
            name, tests, wall_ms, cpu_ms = line.split("\t")
            rows.append((int(cpu_ms) / 1000, int(wall_ms) / 1000, int(tests), name, file.stem))
        file.unlink()
    (logs / "classes.tsv").write_text("class\tjob\ttests\twall_s\tcpu_s\n" + "".join(
        f"{name}\t{job}\t{tests}\t{wall_s:.1f}\t{cpu_s:.1f}\n"
        for cpu_s, wall_s, tests, name, job in sorted(rows, reverse=True)))
    return {name for _, _, tests, name, _ in rows if tests}


def report(runner: Runner, wanted: list[Job], logs: Path) -> bool:
    ran = write_times(runner, logs)
    passed = {each.job.name for each in runner.outcomes if each.passed}
    failed = [each for each in runner.outcomes if not each.passed]
    print()
    for outcome in failed:
        print(runner.explain(outcome))
    unbegun = [job.name for job in wanted if job.name not in {each.job.name for each in runner.outcomes}]
    if unbegun:
        print(f"These jobs did not begin: {' '.join(unbegun)}")
    left_out = sorted({name for job in wanted if job.name in passed for name in job.classes} - ran)
    if left_out:
        print(f"FAILED: no test of these classes ran: {' '.join(left_out)}")
    if failed:
        print(f"To run them again: .ci/run {' '.join(each.job.name for each in failed)}")
    cpu_s = sum(each.cpu_s for each in runner.outcomes)
    print(f"{len(ran)} test classes ran, in {runner.elapsed_s() / 60:.1f} minutes and {cpu_s / 60:.0f} of CPU."
          f" The logs and times are in {logs}")
    print(f"jobs: {len(passed)} passed, {len(failed) + len(unbegun) + bool(left_out)} failed")
    return not (failed or unbegun or left_out)


def main() -> bool:
    options = parse()
    if options.names == ["quick"]:
        cores = claim(QUICK_CORES)
        wanted = jobs.quick(len(cores), sources.changed_modules(options.since))
    else:
        cores = sorted(os.sched_getaffinity(0))
        wanted = chosen(options.names, len(cores))
    print(*(job.name for job in wanted), sep="\n" if options.list else " ", flush=True)
    if options.list:
        return True
    logs = sources.ROOT / "local/ci" / f"{time.strftime('%Y%m%d-%H%M%S')}-{os.getpid()}"
    logs.mkdir(parents=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="waypost-ci-") as work:
        runner = Runner(cores, copy_checkout(Path(work)), logs)
        try:
            runner.run([jobs.build(len(cores))])
            if runner.outcomes[0].passed:
                runner.run(wanted)
        except KeyboardInterrupt:
            pass
        finally:
            runner.stop()
        return report(runner, wanted, logs)


sys.exit(0 if main() else 1)
