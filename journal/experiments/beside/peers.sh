#!/usr/bin/env bash
# Plays the peers' files to three nodes on 22 cores, while Flink with Kafka has the other ten: peers.sh FOLDER
set -uo pipefail
root=$(dirname "$0")/../../..
files=$1
logs=$(mktemp -d)

beside() {
  local name=$1
  shift
  KERNEL=jts-simple WORK=$logs/$name taskset -c 22-31 timeout 220 \
    "$root/comparisons/run" flink-kafka "$files/$name" 2 2 >"$logs/$name.flink" 2>&1 &
  WAYPOST_JAVA_OPTS=-Xmx16g taskset -c 0-21 timeout -k 5 260 \
    "$root/waypost" bench --files "$files/$name" "$@" >"$logs/$name.waypost" 2>&1
  echo "$name: exit $? after $SECONDS s"
  wait
  grep 'fixes/CPU-s' "$logs/$name.flink" | cut -d, -f1,2 || tail -n 2 "$logs/$name.flink"
  tail -n 4 "$logs/$name.waypost" | tail -c 720
}

beside day --rate 1200000,2000000,3000000 --warm-up 50s --duration 20s
# Each lap leaves 4,000 trucks in 200 zones each, and longer stages would reach the limit of open pairs.
beside port --rate 100000,200000,400000,700000 --warm-up 30s --duration 12s --reader-per-shard
