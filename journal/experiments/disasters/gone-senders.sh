#!/usr/bin/env bash
# Usage: gone-senders.sh LAUNCHER FOLDER PORT
# Plays one small fleet twice on one cluster, and freezes a node for 25 s each time. In the second
# run the shards still know the first run's senders, which have gone.
set -u
launcher=$1 folder=$2 port=$3
all=127.0.0.1:$port,127.0.0.1:$((port + 10)),127.0.0.1:$((port + 20))
WAYPOST_SECRET=$(openssl rand -hex 32)
export WAYPOST_SECRET WAYPOST_JAVA_OPTS=-Xmx1500m
mkdir -p "$folder"
nodes=()
for i in 0 1 2; do
  "$launcher" node --data "$folder/n$i" --listen "127.0.0.1:$((port + 10 * i))" --join "$all" >"$folder/n$i.log" 2>&1 &
  nodes+=($!)
done
trap 'kill -KILL "${nodes[@]}"' EXIT
until grep -qs 'is serving' "$folder/n0.log"; do sleep 1; done
sleep 5
WAYPOST_KEY=$(cat "$folder/n0/admin.key")
export WAYPOST_KEY
for run in first second; do
  "$launcher" bench day --scale 0.02 --seed 6701 --disturbed --warm-up 20s --duration 45s --timeline "$folder/$run.csv" \
    --url "http://${all//,/,http://}" >"$folder/$run.out" 2>&1 &
  bench=$!
  until grep -qs ' 20- 30 s:' "$folder/$run.out" || ! kill -0 $bench; do sleep 0.2; done
  kill -STOP "${nodes[2]}"
  sleep 25
  kill -CONT "${nodes[2]}"
  wait $bench
  tail -1 "$folder/$run.out"
done
