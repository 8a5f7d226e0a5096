#!/bin/bash
# Times hours, groups, joins and totals through HTTP and the command, on the cluster of $WAYPOST_URL.
# Usage: billing-times.sh LAUNCHER OPERATOR DEVICES VISITS_EACH
set -euo pipefail
waypost=$1 operator=$2 devices=$3 visits=$4
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
"$waypost" operators create "$operator" --strict >/dev/null
awk 'BEGIN { print "id,lat,lon,radius_m,customer,opening_hours"
  for (z = 0; z < 500; z++) printf "z%d,%.2f,21,200,c%d,Europe/Warsaw; mon-fri 07:00-17:00\n", z, 40 + z / 50, z % 40 }' >"$work/zones.csv"
awk -v n="$devices" -v v="$visits" 'BEGIN { print "device,seq,time,lat,lon"
  for (i = 0; i < 2 * v; i++) for (d = 0; d < n; d++)
    printf "d%d,%d,%d,%.2f,%.2f\n", d, i + 1, 1772400000 + 3600 * int(i / 2) + 3000 * (i % 2), 40 + (d + int(i / 6)) % 500 / 50, 21 + i % 2 / 50 }' >"$work/positions.csv"
awk -v n="$devices" 'BEGIN { print "device"; for (d = 0; d < n; d += 10) print "d" d }' >"$work/tenth.csv"
awk 'BEGIN { print "device"; for (d = 0; d < 100000; d++) print "imei-35693803" d }' >"$work/huge.csv"

timed() {
  local label=$1 times=()
  shift
  for _ in 1 2 3; do
    local start=$EPOCHREALTIME
    "$@" >"$work/out" 2>"$work/err" || cat "$work/err"
    times+=("$(awk "BEGIN { printf \"%.2f\", $EPOCHREALTIME - $start }")")
  done
  echo "| $label | ${times[*]} | $(wc -l <"$work/out") |"
}
run() { "$waypost" "$@" --operator "$operator"; }
api() { curl -sS --fail-with-body -H "Authorization: Bearer $WAYPOST_KEY" "${WAYPOST_URL%%,*}/v1/$1" "${@:2}"; }
get() { timed "$1" api "$1&operator=$operator"; }

run zones import "$work/zones.csv"
timed 'groups set, a tenth' run groups set tenth --file "$work/tenth.csv"
run send "$work/positions.csv" --wait
timed 'groups set, 100,000' run groups set huge --file "$work/huge.csv"
timed 'add one to 99,999' api "groups/huge?operator=$operator" -X PATCH -d '{"add": ["x"], "remove": ["imei-356938030"]}'
get 'visits?format=csv'
get 'visits?format=csv&join_gap_s=900'
get 'visits?limit=1000&join_gap_s=900'
get 'visits?format=csv&group=tenth'
get 'visits/totals?format=csv&by=zone'
get 'visits/totals?format=csv&by=property.customer&join_gap_s=900&free_s=3600&hours=in'
get 'devices?group=huge'
timed 'visits totals' run visits totals --by property.customer --join-gap 15m --free 1h --hours in
timed 'alerts' run alerts
timed 'alerts --hours out' run alerts --hours out
timed 'alerts --group tenth' run alerts --group tenth
timed 'totals of all operators' api 'visits/totals?format=csv&by=zone&all_operators=true'
