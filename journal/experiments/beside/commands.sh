#!/usr/bin/env bash
# Times a command's start, replay, and one node's exports of the largest operator: commands.sh LAUNCHER FLEET PORT
# Each line has the seconds, the CPU-seconds of the command and of the node, and the lines printed.
set -uo pipefail
waypost=$1 fleet=$2 port=$3
work=$(mktemp -d)
node=
trap 'kill -9 $node; wait 2>/dev/null; rm -rf "$work"' EXIT
export WAYPOST_JAVA_OPTS=-Xmx${HEAP:-6g}

node_ticks() { if [[ $node ]]; then awk '{ print $14 + $15 }' "/proc/$node/stat"; else echo 0; fi; }

measure() {
  local name=$1 TIMEFORMAT='%R %U %S' before times
  shift
  before=$(node_ticks)
  times=$({ time "$@" >"$work/out" 2>"$work/err"; } 2>&1) || echo "$name FAILED: $(tail -c 150 "$work/err")"
  echo "$times $before $(node_ticks) $(wc -l <"$work/out")" |
    awk -v name="$name" '{ printf "%s %.2f %.1f %.1f %d\n", name, $1, $2 + $3, ($5 - $4) / 100, $6 }'
}

five_starts() { for _ in 1 2 3 4 5; do "$waypost" --version; done; }

measure starts five_starts
measure replay "$waypost" replay --zones "$fleet/zones.ndjson" --positions "$fleet/positions.csv"

grep -F '"operator":"op0"' "$fleet/zones.ndjson" >"$work/zones.ndjson"
grep -E '^(operator|op0),' "$fleet/positions.csv" >"$work/positions.csv"
"$waypost" node --data "$work/data" --listen "127.0.0.1:$port" >"$work/node.log" 2>&1 &
node=$!
until grep -q 'is serving' "$work/node.log"; do sleep 0.3; done
WAYPOST_KEY=$(<"$work/data/admin.key")
export WAYPOST_KEY WAYPOST_URL=http://127.0.0.1:$port
"$waypost" operators create op0 >/dev/null 2>&1
measure import "$waypost" zones import --operator op0 "$work/zones.ndjson"
measure send "$waypost" send --wait --operator op0 "$work/positions.csv"
for _ in cold warm; do
  for what in positions alerts visits; do measure "$what" "$waypost" "$what" --operator op0; done
done
