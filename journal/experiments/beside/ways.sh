#!/usr/bin/env bash
# Measures two releases at once, on 16 cores each. They swap halves with each seed: ways.sh OLD NEW FOLDER SEED
set -uo pipefail
here=$(dirname "$0")
files=$3 seed=$4
logs=$(mktemp -d)

release() {
  local name=$1 waypost=$2 first=$3
  local bench=(timeout -k 5 260 "$waypost" bench day --seed "$seed" --warm-up 60s --duration 30s)
  WAYPOST_JAVA_OPTS=-Xmx6g taskset -c "$first-$((first + 5))" "${bench[@]}" --scale 0.1 --via ndjson >"$logs/$name.ndjson" 2>&1 &
  WAYPOST_JAVA_OPTS=-Xmx3g taskset -c "$((first + 6))-$((first + 11))" "${bench[@]}" --scale 0.01 --via single --connections 4000 >"$logs/$name.single" 2>&1 &
  taskset -c "$((first + 12))-$((first + 15))" timeout 190 "$here/commands.sh" "$waypost" "$files/fleet" $((27100 + 10 * first)) >"$logs/$name.commands" 2>&1 &
}

release old "$1" $((seed % 2 * 16))
release new "$2" $((16 - seed % 2 * 16))
wait
for name in old new; do
  echo "== $name, seed $seed"
  for way in ndjson single; do
    echo -n "$way "
    tail -n 1 "$logs/$name.$way" | grep -oE '\b(positions_per_cpu_s|sustained|p50_ms|p99_ms|worst_10s_p99_ms|wrong_per_10000|promises|settled)=\S+' |
      paste -sd ' ' || tail -c 200 "$logs/$name.$way"
  done
  cat "$logs/$name.commands"
done
