# shellcheck shell=bash
# The stages of .ci/run. Each runs in a shell and a copy of the built tree of its own, and stops at its first failure.

PARALLEL=junit.jupiter.execution.parallel

# How many modules or long tests, and how many short tests or examples with a cluster, run at once. A lane sees only some of the machine's cores.
if (($(nproc) >= 32)); then FORKS=2 CLUSTERS=3; else FORKS=1 CLUSTERS=1; fi

# The one build, which every stage but `verify` uses.
build() { mvn -B -q -T1C -Dquick -Parchive -DskipTests -DskipITs package; }

# Maven, told to go by the files' dates. It would otherwise compile everything again in a copy.
built() { mvn -B -Dquick -Dmaven.compiler.useIncrementalCompilation=false "$@"; }

long_tests() { built -pl e2e -am verify -Dtest=None -Dwaypost.long "$@"; }

stage_lint() {
  shellcheck -x waypost .ci/run .ci/stages.sh comparisons/run testing/seaweedfs e2e/src/test/resources/scenes.sh
  (cd server && npm ci --silent && npm run --silent check)
  flake8 --config audit/setup.cfg audit e2e/src/test/clients
  mypy --config-file audit/setup.cfg -p audit
  mypy --config-file audit/setup.cfg --ignore-missing-imports e2e/src/test/clients/use_python.py
  mvn -B -f comparisons/pom.xml verify
}

# The README's command, from nothing, so that the formatter, Error Prone and NullAway see every file.
stage_verify() {
  rm -rf -- */target
  mvn -B verify -T$FORKS -Dit.forks=$CLUSTERS
}

stage_schedules() { built -pl cluster -am test -Dtest=FaultSchedulesTest -Dwaypost.long; }

stage_overload() { built -pl server -am test -Dtest=OverloadSimulationTest,WaitsSimulationTest -Dwaypost.long; }

stage_faults() { WAYPOST_JAVA_OPTS=-XX:TieredStopAtLevel=1 ./waypost faults --count 16 --scale 0.0001; }

stage_slowness() {
  WAYPOST_JAVA_OPTS=-XX:TieredStopAtLevel=1 ./waypost faults --only slow-links,starve,rollout --count 3 --scale 0.0001
}

stage_audit() {
  WAYPOST_JAVA_OPTS=-XX:TieredStopAtLevel=1 python3 -m audit local --duration 12 --calm 2 --abuse 0 --devices 20 --faults kill --tamper
}

# The copy of the tree is written out first, or the nodes' first saves would wait behind it.
stage_stories() {
  sync
  if WAYPOST_JAVA_OPTS=-XX:TieredStopAtLevel=1 python3 -m audit local --seed 7 --duration 90 --calm 15 --abuse 0 2>&1 | tee stories.out; then return; fi
  # That one check is expected to fail: journal/bugs/cold-cluster-misses-promise-5.md. Every other must hold.
  grep -q '^PROMISES BROKEN (latency): ' stories.out
}

# Every long test that has no stage of its own.
stage_long() {
  local tests
  (cd server && npm ci --silent) # ConnectorsIT reads the feed with a client from there.
  tests=$(cd e2e/src/test/java/dev/waypost/e2e && grep -lF waypost.long -- *IT.java | grep -vE 'Abuse|^CompactionIT|Manual|ManyNodes|OperatorFaults|Timely|Together' | paste -sd,)
  long_tests -Dit.test="${tests//.java/}" -Dit.forks=$FORKS
}

stage_manual() { long_tests -Dit.test='ManualIT#eachCommandRuns' -Dwaypost.abreast=$CLUSTERS; }

stage_builds() { long_tests -Dit.test='ManualIT#eachBuildRuns' -Dwaypost.abreast=$CLUSTERS; }

stage_nodes() { long_tests -Dit.test=ManyNodesIT; }

stage_tools() { long_tests -Dit.test=OperatorFaultsIT; }

# These follow an abuse, on the cores that its nodes have left.
on_node_cores() { if [[ -n ${NODE_CORES:-} ]]; then taskset -pc "$NODE_CORES" "$BASHPID"; fi; }

stage_timely() { on_node_cores && long_tests -Dit.test=TimelyIT; }

stage_compactions() {
  on_node_cores
  long_tests -Dit.test='CompactionIT,StoredDataIT#*AfterACompaction' -Dwaypost.rounds=6 -Dit.forks=$FORKS
}

stage_together() { on_node_cores && long_tests -Dit.test=TogetherIT; }

stage_upgrading() {
  local tests
  tests=$(grep -rlF --include='*Test.java' TestShards cluster/src/test | xargs basename -s .java | paste -sd,)
  on_node_cores && built -pl cluster -am test -Dtest="$tests" -Dwaypost.level=5
}

# Each abuse has three cores of its own for its nodes.
abuse_tests() {
  long_tests -Dit.test="$1" -Dit.forks=1 ${NODE_CORES:+"-Dwaypost.cpus=$NODE_CORES"} -D$PARALLEL.enabled=true \
    -D$PARALLEL.mode.default=concurrent -D$PARALLEL.config.strategy=fixed -D$PARALLEL.config.fixed.parallelism=8
}

# These two cases take as long as all the others.
stage_stacked() { abuse_tests 'AbuseIT#fiftyThousandIdenticalZones*'; }

stage_abuse() { abuse_tests 'AbuseIT,ZoneAbuseIT,!AbuseIT#fiftyThousandIdenticalZones*'; }
