#!/usr/bin/env bash
# Times an import, a recomputation and its applying on three local nodes, and then recomputes over
# and over beside a live fleet. Run it in an empty folder, with waypost on the path.
set -euo pipefail
port=${1:?the first port}

[[ -d fleet ]] || waypost simulate day --scale 0.0005 --duration 6h --out fleet
waypost cluster up --dir nodes --port "$port" --wait
trap 'waypost cluster down --dir nodes' EXIT
# shellcheck disable=SC1091
source nodes/env

cpu_seconds() {
  for url in ${WAYPOST_URL//,/ }; do curl -sH "Authorization: Bearer $WAYPOST_KEY" "$url/metrics"; done |
    awk '/^process_cpu_time_ns_total/ { sum += $2 } END { print sum / 1e9 }'
}

timed() {
  local cpu began=$EPOCHREALTIME
  cpu=$(cpu_seconds)
  waypost "$@" --operator past 2>>progress.log
  awk "BEGIN { printf \"$(date +%T) $1 $2: %.1f s, %.1f CPU s\n\", $EPOCHREALTIME - $began, $(cpu_seconds) - $cpu }" >&2
}

recompute() { timed recompute start --from 2026-01-01 --to 2026-01-02; }

# All of the simulated operators become one.
sed -E 's/"id":"(.*)"operator":"(op[0-9]+)"/"id":"\2-\1"operator":"past"/' fleet/zones.ndjson >past.ndjson
waypost zones import past.ndjson
cut -d, -f1-9 fleet/positions.csv | sed '1s/operator,//; 2,$s/,/-/' >past.csv
timed send --history past.csv
timed recompute apply "$(recompute)"
for _ in 1 2 3; do recompute; done
curl -sH "Authorization: Bearer $WAYPOST_KEY" "${WAYPOST_URL%%,*}/v1/recomputations?operator=past"

waypost bench day --scale 0.02 --gateways 8 --warm-up 20s --duration 80s --timeline live.csv >live.log 2>&1 &
until grep -qs p99 live.log; do sleep 1; done
sleep 45
while kill -0 $! 2>/dev/null; do recompute; done
