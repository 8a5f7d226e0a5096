"""The jobs of .ci/run. To renew their needs, see the times that a whole run writes to jobs.tsv."""

from dataclasses import dataclass, field, replace
from math import ceil

from cores import Needs
from sources import classes, modules, short

# Tests of elections have the shortest time-outs. What only computes takes the time that all others leave, and so
# declares only about half of its load.
ELECTIONS, PROCESSES, COMPUTING = 0, 5, 15

# Maven finds other modules' classes only after a phase `compile`, which is told to do nothing.
BUILT = ("MAVEN_OPTS=\"${MAVEN_OPTS:-} -XX:TieredStopAtLevel=1 -XX:+UseSerialGC\" mvn -B -Dquick"
         " -Dwaypost.times=\"$CLASS_TIMES\" -Dmaven.main.skip -Dmaven.resources.skip compile -am")
QUICK_START = "WAYPOST_JAVA_OPTS=-XX:TieredStopAtLevel=1"

LINT = """
shellcheck -x waypost .ci/run comparisons/run testing/seaweedfs e2e/src/test/resources/scenes.sh
(cd server && npm run --silent check)
flake8 --config audit/setup.cfg .ci audit trips e2e/src/test/clients journal/index.py
mypy --config-file audit/setup.cfg -p audit -p trips
mypy --config-file audit/setup.cfg .ci/*.py journal/index.py
mypy --config-file audit/setup.cfg --ignore-missing-imports e2e/src/test/clients/use_python.py
python3 -m unittest discover .ci
"""

# Each module with a job of its own: its needs, its JVMs and its niceness. `verify` runs the tests of the others.
MODULES = {
    "engine": (Needs(450, 2), 4, COMPUTING),
    "engine-legacy": (Needs(400, 1.5), 2, COMPUTING),
    "record": (Needs(350, 1.5), 3, COMPUTING),
    "catalog": (Needs(100, 1.5), 2, PROCESSES),
    "geo": (Needs(100, 1), 2, COMPUTING),
    "fleet": (Needs(100, 2), 1, PROCESSES),
    "store": (Needs(60, 1), 1, PROCESSES),
    "cluster": (Needs(350, 3), 3, ELECTIONS),
    "server": (Needs(200, 2), 2, ELECTIONS),
    "cli": (Needs(300, 3), 2, ELECTIONS),
}

# Each class *IT that no job below names is a job of its own, with these needs or else the usual ones.
USUAL = Needs(90, 1.75)
PROCESS_TESTS: dict[str, Needs] = {
    "ManyNodesIT": Needs(250, 4),
    "OperatorFaultsIT": Needs(450, 2),
    "TogetherIT": Needs(450, 3),
    "ErraticStoreIT": Needs(330, 1.5),
    "CompactionIT": Needs(300, 2),
    "StoredDataIT": Needs(200, 2),
    "ConsoleIT": Needs(250, 2),
    "KafkaSourcesIT": Needs(250, 2),
    "ComingBackIT": Needs(200, 1.5),
    "ChartIT": Needs(130, 2.5),
    "ConnectorsIT": Needs(130, 1.75),
    "WaitsIT": Needs(400, 1.5),
    "FleetIT": Needs(250, 2),
    "TimelyIT": Needs(70, own=6, last=True),
}
OPTIONS = {
    "CompactionIT": "-Dwaypost.rounds=6",
    "StoredDataIT": "-Dwaypost.rounds=6",
    "ErraticStoreIT": "-Dwaypost.storeSeed=1",
}


@dataclass(frozen=True)
class Job:
    """A script for bash. The run fails unless some test of each of its `classes` has run. It runs in a copy of the
    build, or `in_place`. A `linked` copy costs nothing, but shares its files: none of them may be written."""

    name: str
    needs: Needs
    script: str
    nice: int = PROCESSES
    classes: list[str] = field(default_factory=list)
    linked: bool = True
    in_place: bool = False


def at_once(most: int, cores: int) -> int:
    return min(most, ceil(cores / 3))


def side_by_side(tests: int) -> str:
    return " ".join(f"-Djunit.jupiter.execution.parallel.{each}" for each in (
        "enabled=true", "mode.default=concurrent", "config.strategy=fixed", f"config.fixed.parallelism={tests}"))


def unit_tests(name: str, needs: Needs, nice: int, module: str, tests: list[str], options: str = "") -> Job:
    return Job(name, needs, f"{BUILT} -pl {module} surefire:test -Dtest={','.join(tests)} {options}", nice, tests)


def process_tests(name: str, needs: Needs, tests: str, options: str = "", nice: int = PROCESSES) -> Job:
    """`tests` is as Failsafe takes it."""
    return Job(name, needs, f"{BUILT} -pl e2e failsafe:integration-test failsafe:verify -Dit.forks=1 -Dwaypost.long"
                            f" -Dfailsafe.failIfNoSpecifiedTests=false -Dit.test='{tests}' {options}", nice,
               named("e2e", *(test.partition("#")[0] for test in tests.split(",") if test[0] != "!")))


def module_tests(module: str, cores: int) -> Job:
    needs, forks, nice = MODULES.get(module, (Needs(30, 1), 1, PROCESSES))
    return unit_tests(module, needs, nice, module, classes(module), f"-DforkCount={at_once(forks, cores)}")


def named(module: str, *names: str) -> list[str]:
    by_name = {short(each): each for each in classes(module, "")}
    return [by_name[name] for name in names]


def build(cores: int) -> Job:
    """Its one test has Maven fetch what runs tests, before many jobs would at once. ConnectorsIT needs npm's part."""
    return Job("build", Needs(60, cores), f"""
        (cd server && npm ci --silent)
        mvn -B -q -T{min(cores, 8)} -Dquick -Parchive -Dwaypost.long -Dtest=ExpectedFailureTest -Dit.test=None verify
        """, nice=0, in_place=True)


def verify(cores: int) -> Job:
    """The README's command, from nothing, so that the formatter, Error Prone and NullAway see every file. It is
    answerable for every class with tests that has no other job, whatever its name."""
    tests = [name for module in modules() if module not in MODULES for name in classes(module)]
    misnamed = [name for module in modules() for name in classes(module, "")
                if not name.endswith(("Test", "IT", "Benchmark") if module == "e2e" else "Test")]
    return Job("verify", Needs(600, 1.5), f"""
        rm -rf -- */target
        mvn -B verify -T{at_once(2, cores)} -Dwaypost.times="$CLASS_TIMES" -Dtest={','.join(tests)} -Dit.test=ArchiveIT
        """, classes=[*tests, *misnamed, "dev.waypost.e2e.ArchiveIT"])


def examples(name: str, needs: Needs, tests: str, abreast: int, nice: int) -> Job:
    """Some copy the checkout with tar, which fails if another job links to a file meanwhile."""
    return replace(process_tests(name, needs, tests, f"-Dwaypost.abreast={abreast}", nice), linked=False)


def abuse(name: str, seconds: int, tests: str) -> Job:
    """Two abuses run at a time, each with three cores for its nodes. A starved abuser would offer less abuse."""
    return process_tests(name, Needs(seconds, 1, own=6), tests, f"-Dwaypost.cpus=$OWN_CORES {side_by_side(8)}",
                         ELECTIONS)


def every(cores: int) -> list[Job]:
    stacked = "AbuseIT#fiftyThousandIdenticalZones*"
    jobs = [
        Job("lint", Needs(30, 1), LINT, COMPUTING),
        Job("comparisons", Needs(30, 1), "mvn -B -f comparisons/pom.xml verify", COMPUTING),
        verify(cores),
        *(module_tests(module, cores) for module in MODULES),
        unit_tests("schedules", Needs(220, 4), ELECTIONS, "cluster", named("cluster", "FaultSchedulesTest"),
                   "-Dwaypost.long"),
        unit_tests("overload", Needs(300, 1.5), COMPUTING, "server",
                   named("server", "OverloadSimulationTest", "WaitsSimulationTest"), "-Dwaypost.long"),
        unit_tests("upgrading", Needs(200, 2), ELECTIONS, "cluster", classes("cluster", holding="TestShards"),
                   f"-Dwaypost.level=6 -DforkCount={at_once(2, cores)}"),
        Job("trips", Needs(200, 2), """
            python3 -B -m trips ./waypost --check-checker --trips 300
            python3 -B -m trips ./waypost --gate
            """, COMPUTING),
        Job("faults", Needs(380, 2), f"{QUICK_START} ./waypost faults --count 16 --scale 0.0001"),
        Job("production", Needs(340, 3.5), "unset WAYPOST_JAVA_OPTS; ./waypost faults --seed 2 --count 8"),
        Job("slowness", Needs(200, 1.5),
            f"{QUICK_START} ./waypost faults --only slow-links,starve,rollout --count 3 --scale 0.0001"),
        Job("audit", Needs(130, 2), f"{QUICK_START} python3 -m audit local --duration 12 --calm 2 --abuse 0"
                                    " --devices 20 --faults kill --tamper"),
        Job("stories", Needs(220, own=8), f"""
            {QUICK_START} python3 -m audit local --seed 7 --duration 90 --calm 15 --abuse 0 2>&1 | tee stories.out ||
              grep -q '^PROMISES BROKEN (latency): ' stories.out # journal/bugs/cold-cluster-misses-promise-5.md
            """, ELECTIONS),
        examples("manual", Needs(900, 7), "ManualIT#eachCommandRuns", at_once(5, cores), PROCESSES),
        examples("builds", Needs(550, 2), "ManualIT,!ManualIT#eachCommandRuns", at_once(3, cores), COMPUTING),
        abuse("stacked", 700, stacked),
        abuse("abuse", 960, f"AbuseIT,ZoneAbuseIT,!{stacked}"),
    ]
    others = {*classes("e2e", "IT")} - {name for job in jobs for name in job.classes}
    return jobs + [process_tests(name, PROCESS_TESTS.get(name, USUAL), name, OPTIONS.get(name, ""))
                   for name in sorted(map(short, others))]


def quick(cores: int, changed: list[str]) -> list[Job]:
    """The changed modules, and always the rules of the architecture, the pinned releases and a few faults."""
    whole = sorted({*changed, "e2e"})
    jobs = [
        *(module_tests(module, cores) for module in whole),
        Job("lint", Needs(30, 1), LINT, COMPUTING),
        process_tests("stored-data", Needs(180, 2), "StoredDataIT", side_by_side(at_once(3, cores)), ELECTIONS),
        process_tests("StoredHistoryIT", USUAL, "StoredHistoryIT"),
        Job("kill-and-power-cut", Needs(130, 1.5),
            f"{QUICK_START} ./waypost faults --only kill,power-cut --count 2 --scale 0.0001"),
    ]
    if "engine-legacy" not in whole:
        jobs.append(unit_tests("recorded-logs", Needs(60, 2), COMPUTING, "engine-legacy",
                               named("engine-legacy", "UpgradeTest")))
    if changed:
        jobs.append(Job("analysis", Needs(120, 1), f"""
            mvn -B -q -pl {','.join(changed)} spotless:check
            rm -rf {' '.join(f'{module}/target' for module in changed)}
            mvn -B -q -T{at_once(2, cores)} -pl {','.join(changed)} -am \\
              -Dmaven.compiler.useIncrementalCompilation=false test-compile
            """, COMPUTING, linked=False))
    return jobs
