#!/usr/bin/env bash
# Wrote the archives busy-*.zip in e2e/src/test/resources, which StoredHistoryIT opens. It needs Debian's faketime, and SeaweedFS in $WEED.
#
#   journal/experiments/store-busy-history.sh LAUNCHER PORT ARCHIVE.zip
#
# The node has a compacted catalog, archived history, an import, an applied recomputation, an erasure and a job zone.
# It is killed with a gap open and a review pending, both of them only in its log.
set -euo pipefail
launcher=$1 port=$2 archive=$3 root=$PWD
cd "$(mktemp -d)"
mkdir store
"$root/testing/seaweedfs" store $((port + 20)) >store.log 2>&1 &
weed=$!
trap 'kill -9 "$weed" "$(cat node/node-0.pid)"' EXIT
export AWS_ENDPOINT_URL=http://127.0.0.1:$((port + 20)) AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=secret
export AWS_EC2_METADATA_DISABLED=true WAYPOST_JAVA_OPTS='-Xms256m -Xmx1g'
waypost() { "$launcher" "$@"; }
s3() { curl -sf --retry 60 --retry-delay 1 --retry-all-errors --aws-sigv4 aws:amz:us-east-1:s3 -utester:secret -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$AWS_ENDPOINT_URL/backups$1" "${@:2}"; }
admin() { WAYPOST_KEY=$admin_key waypost "$@"; }
post() { curl -fsS -H "Authorization: Bearer $WAYPOST_KEY" "$WAYPOST_URL/v1/positions" --data-binary @-; }
shows() { curl -s "$WAYPOST_URL/metrics" | awk -v name="$1" 'index($1, name) == 1 && $2 > 0 {seen = 1} END {exit !seen}'; }
start() { waypost cluster up --dir node --nodes 1 --port "$port" --wait; }
began=$(($(date +%s) - 6 * 3600))
# Each stretch is a van, a latitude, and its first and last minute. The dock is at 52.0, and the yard at 52.1.
trips() {
  echo device,seq,time,lat,lon
  for stretch; do
    read -r van lat first last <<<"$stretch"
    for ((i = first; i <= last; i++)); do echo "$van,$i,$((began + 60 * i)),$lat,21"; done
  done
}
iso() { date -u -d "@$((began + 60 * $1))" +%FT%TZ; }
s3 '' -XPUT

# Five days ago, a short retention compacted the catalog.
LD_PRELOAD=$(echo /usr/lib/*/faketime/libfaketimeMT.so.1) FAKETIME=-5d FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 start
source node/env
admin_key=$WAYPOST_KEY
waypost operators create acme --strict >key
WAYPOST_KEY=$(cat key)
admin operators set acme --outage-wait 20
for radius in 100 150 200; do printf 'id,lat,lon,radius_m\ndock,52,21,%d\n' $radius >dock.csv && waypost zones import dock.csv; done
admin retention --positions 1s --alerts 1s --backlog 1s
until shows waypost_catalog_generation; do sleep 1; done
sleep 10
admin retention --positions none --alerts none --backlog none
waypost cluster down --dir node

start
printf 'id,lat,lon,radius_m,only_devices,effective_at,effective_until\njob,52.2,21,200,hired,%s,%s\n' "$(iso 0)" "$(iso 30)" >job.csv
waypost zones import job.csv
trips 'erased 52.05 1 3' 'erased 52 4 8' 'erased 52.05 9 20' 'erased 52 21 25' 'erased 52.05 26 28' \
  'recomputed 52.05 1 3' 'recomputed 52.1 4 9' 'recomputed 52.05 10 30' 'hired 52.05 1 3' 'hired 52.2 4 9' 'hired 52.05 10 12' >first.csv
waypost send first.csv --wait
trips 'imported 52.05 1 3' 'imported 52.1 4 9' 'imported 52.05 10 30' >history.csv
waypost send history.csv --history
admin retention --archive s3://backups/history --keep-local 2s
until shows waypost_archive_size; do sleep 1; done
sleep 15
admin retention --keep-local 36500d
printf 'id,lat,lon,radius_m,effective_at\nyard,52.1,21,200,%s\n' "$(iso 0)" >yard.csv
waypost zones import yard.csv
waypost recompute apply "$(waypost recompute start --from "$(iso 0)" --to "$(iso 40)" --zone yard)"
waypost erasures add erased --from "$(iso 2)" --to "$(iso 12)" --wait
trips 'reviewed 52.05 1 3' 'reviewed 52 4 10' 'reviewed 52 31 35' 'reviewed 52.05 36 40' | post
sleep 30
admin operators set acme --outage-wait 600
answers() { (waypost alerts && waypost positions | cut -d, -f1-11 && waypost zones export --history && waypost visits changes) | LC_ALL=C sort; }
admin backup backup
answers >backed-up
trips 'waiting 52.05 1 10' 'waiting 52.05 31 35' 'reviewed 52 11 15' 'reviewed 52.05 16 25' 'reviewed 52 26 30' | post
kill -9 "$(cat node/node-0.pid)"
sleep 2

trips 'waiting 52.05 11 15' 'waiting 52 16 25' 'waiting 52.05 26 30' 'erased 52 4 8' >next.csv
for object in $(s3 '?list-type=2' | grep -oP '(?<=<Key>)[^<]*segment[^<]*'); do s3 "/$object" --create-dirs -o "bucket/$object"; done
"$(waypost --java-home)/bin/jar" -cMf "$archive" node/secret node/node-0 bucket backup key next.csv backed-up
start
waypost send next.csv --wait
answers >after
"$(waypost --java-home)/bin/jar" -uMf "$archive" after
waypost visits
