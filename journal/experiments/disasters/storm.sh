#!/usr/bin/env bash
# One machine's part in a run of `all` on three nodes, with two generators. Each step but `stop` returns at once.
#
#   storm.sh found LISTEN              a node, for the zones to be loaded into
#   storm.sh zones SLICE               a generator loads its half of them
#   storm.sh stop                      that node stops
#   storm.sh node RUN LISTEN ZERO STEP...    see node.py
#   storm.sh load RUN SLICE ZERO       a generator, whose disaster comes at second 100
#
# It needs LAUNCHER, WORK, RESULTS, JOIN, SEED, WAYPOST_SECRET and WAYPOST_KEY, and ASPROF for profiles.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
fleet=("${WORKLOAD:-all}" --scale "${SCALE:-1}" --seed "$SEED" --url "http://${JOIN//,/,http://}")
pinned=(taskset -c "${NODE_CORES:-0-3}")
heap="-Xms${HEAP:-6500m} -Xmx${HEAP:-6500m}"
mkdir -p "$WORK" "$RESULTS"
case $1 in
found)
  WAYPOST_JAVA_OPTS=$heap "$LAUNCHER" node --data "$WORK/data" --listen "$2" --join "$JOIN" >"$RESULTS/found.log" 2>&1 &
  echo $! >"$WORK/pid"
  ;;
zones) "$LAUNCHER" simulate "${fleet[@]}" --slice "$2/2" --zones-only >"$RESULTS/zones.log" 2>&1 & ;;
stop) kill "$(<"$WORK/pid")" && tail --pid "$(<"$WORK/pid")" -s 0.2 -f /dev/null ;;
node)
  (WAYPOST_JAVA_OPTS="$heap -XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints" \
      "${pinned[@]}" python3 "$here/node.py" "$LAUNCHER" "$WORK/data" "$RESULTS/$2" "$3" "$JOIN" "${@:4}") >"$RESULTS/$2.log" 2>&1 &
  ;;
load)
  mkdir -p "$RESULTS/$2"
  (sleep $(($4 - ${LEAD_S:-50} - $(date +%s))) 2>/dev/null || true
    WAYPOST_JAVA_OPTS="-Xmx${LOAD_HEAP:-26g}" "$LAUNCHER" bench "${fleet[@]}" --slice "$3/2" --gateways 32 --no-zones --disturbed \
      --start "$(date -u -d "@$4" +%FT%TZ)" --warm-up "${WARM_UP:-90s}" --duration "${DURATION:-150s}" \
      --timeline "$RESULTS/$2/timeline.csv") >"$RESULTS/$2/bench.log" 2>&1 &
  ;;
esac
