# shellcheck shell=bash
# The stages of .ci/run. Each runs in a shell of its own, and stops at its first failure.

long_tests() { mvn -B -pl e2e -am verify -Dtest=None -Dwaypost.long "$@"; }

stage_lint() {
  shellcheck -x waypost .ci/run .ci/stages.sh comparisons/run e2e/src/test/resources/scenes.sh
  (cd server && npm ci --silent && npm run --silent check)
  flake8 --config audit/setup.cfg audit
  mypy --config-file audit/setup.cfg -p audit
  mvn -B -f comparisons/pom.xml verify
}

stage_verify() {
  mvn -B verify
}

stage_schedules() { mvn -B -pl cluster -am test -Dtest=FaultSchedulesTest -Dwaypost.long; }

stage_overload() { mvn -B -pl server -am test -Dtest=OverloadSimulationTest -Dwaypost.long; }

stage_faults() { WAYPOST_JAVA_OPTS=-XX:TieredStopAtLevel=1 ./waypost faults --count 16 --scale 0.0001; }

stage_audit() {
  ./waypost --version # Builds the jar, which each node would otherwise do at once.
  WAYPOST_JAVA_OPTS=-XX:TieredStopAtLevel=1 python3 -m audit local --duration 12 --calm 2 --abuse 0 --devices 20 --faults kill --tamper
}

# Every long test that has no stage of its own.
stage_long() {
  local tests
  tests=$(cd e2e/src/test/java/dev/waypost/e2e && grep -lF waypost.long -- *IT.java | grep -vE 'Abuse|Manual|ManyNodes' | paste -sd,)
  long_tests -Dit.test="${tests//.java/}"
}

stage_manual() { long_tests -Dit.test=ManualIT; }

stage_nodes() { long_tests -Dit.test=ManyNodesIT; }

# Runs only when it is named.
stage_tools() { long_tests -Dit.test=OperatorFaultsIT -Dwaypost.tools; }

# Each abuse has three cores of its own for its nodes. It builds a copy, since other stages replace the jar meanwhile.
abuse_tests() {
  local parallel=junit.jupiter.execution.parallel
  copy=$(mktemp -d)
  trap 'rm -r "$copy"' EXIT
  git ls-files -z --cached --others --exclude-standard | tar -c --null -T - | tar -C "$copy" -x
  cd "$copy" || return
  long_tests -Dquick -Dit.test="$1" -Dit.forks=1 ${NODE_CORES:+"-Dwaypost.cpus=$NODE_CORES"} -D$parallel.enabled=true \
    -D$parallel.mode.default=concurrent -D$parallel.config.strategy=fixed -D$parallel.config.fixed.parallelism=8
}

# These two cases take as long as all the others.
stage_stacked() { abuse_tests 'AbuseIT#fiftyThousandIdenticalZones*'; }

stage_abuse() { abuse_tests 'AbuseIT,ZoneAbuseIT,!AbuseIT#fiftyThousandIdenticalZones*'; }
