#!/usr/bin/env bash
# Times each way in, question and file format with real clients, on a small input and a large one.
# Run it in an empty folder, after `source DIR/env` of a new cluster. Needs waypost, curl, wrk and mosquitto_pub on the path.
set -euo pipefail
node=${WAYPOST_URL%%,*}
auth="Authorization: Bearer $WAYPOST_KEY"

timed() {
  local start=${EPOCHREALTIME/./} micros
  eval "$3" >out 2>err || cat err
  micros=$((${EPOCHREALTIME/./} - start))
  printf '%-34s %9d in %8d ms %10d a second\n' "$1" "$2" $((micros / 1000)) $(($2 * 1000000 / micros))
}

# rows N FORMAT: trucks that shuttle between the zones 1 km apart. FORMAT takes the device, the time in seconds and the latitude.
rows() {
  awk -v n="$1" -v f="$2" -v run=$((++runs)) 'BEGIN { for (i = 0; i < n; i++)
    printf f "\n", "t" run "-" i % 1000, 1772323200 + int(i / 1000) * 600, 52 + (int(i / 1000) + i) % 4 / 100 }'
}
zones() { awk -v n="$1" -v f="$2" 'BEGIN { for (i = 0; i < n; i++) printf f "\n", i, 21 + int(i / 1000) / 100, 52 + i % 1000 / 100 }'; }
runs=0

files() {
  { echo id,lon,lat,radius_m; zones "$1" 'z%d,%.2f,%.2f,100'; } >circles.csv
  awk -F, 'NR == 1 { print "id,wkt"; next } { printf "%s,\"POLYGON((%s %s,%s1 %s,%s1 %s1,%s %s))\"\n", $1, $2, $3, $2, $3, $2, $3, $2, $3 }' circles.csv >wkt.csv
  zones "$1" '{"type":"Feature","id":"z%d","properties":{"radius_m":100},"geometry":{"type":"Point","coordinates":[%.2f,%.2f]}}' >zones.ndjson
  { echo '{"type":"FeatureCollection","features":['; paste -sd, zones.ndjson; echo ']}'; } >zones.geojson
  { echo '<kml><Document>'; zones "$1" '<Placemark id="z%d"><Point><coordinates>%.2f,%.2f</coordinates></Point></Placemark>'; echo '</Document></kml>'; } >zones.kml
  for file in circles.csv wkt.csv zones.ndjson zones.geojson zones.kml; do
    timed "zones import $file" "$1" "waypost zones import $file --radius 100 --operator $file-$1"
  done
  timed "zones export" "$1" "waypost zones export --operator wkt.csv-$1"
  { echo device,time,lat,lon; rows "$2" '%s,%d,%.2f,21'; } >rows.csv
  rows "$2" '{"device":"%s","time":%d,"lat":%.2f,"lon":21}' >rows.ndjson
  { echo '<gpx><trk><name>van</name><trkseg>'; awk -F, 'NR > 1 { printf "<trkpt lat=\"52.5\" lon=\"21\"><time>%d</time></trkpt>\n", 1772323200 + NR }' rows.csv; echo '</trkseg></trk></gpx>'; } >rows.gpx
  for file in rows.csv rows.ndjson rows.gpx; do timed "send $file" "$2" "waypost send $file --operator circles.csv-$1"; done
  timed replay "$2" "waypost replay --zones circles.csv --positions rows.csv"
  waypost send rows.csv --operator "circles.csv-$1" --wait 2>/dev/null
  for question in devices/van 'devices?bbox=20,51,22,53' zones/z0/revisions 'alerts?limit=30000' \
    {zones/z0/devices?,visits?zone=z0\&,visits?,positions?device=van\&,positions?}format={csv,json\&limit=10000}; do
    [[ $question == *\?* ]] || question+='?'
    timed "$question" 1 "curl -sS --fail-with-body -H '$auth' '$node/v1/$question&operator=circles.csv-$1'"
    echo "  $(wc -c <out) bytes"
  done
}

mqtt() {
  rows "$1" '{"device":"%s","time":%d,"lat":%.2f,"lon":21}' >messages
  for options in '-V 311 -q 1' '-V 5 -q 1 -M 1000' '-q 0'; do
    timed "MQTT $options" "$1" "mosquitto_pub -h 127.0.0.1 -p $((${node##*:} + 3)) -u any -P $WAYPOST_KEY $options -t fleet -l <messages"
  done
}

# requests NAME CONNECTIONS LUA: the expression makes request n of device d.
requests() {
  echo "n = 0; function request() n = n + 1; d = n % 20000; t = 1772323200 + math.floor(n / 4000); return $3 end" >script.lua
  echo "$1, $2 connections:" "$(wrk -t1 -c"$2" -d5s -H "$auth" -s script.lua "$node" | grep -E 'Latency|Requests/sec|Non-2xx' | xargs)"
}

files 10 10
files 300000 3000000
mqtt 1
mqtt 50000
for connections in 1 1000; do
  requests OsmAnd $connections "wrk.format('GET', '/v1/osmand?id=o$connections-' .. d .. '&timestamp=' .. t .. '&lat=52&lon=21')"
  requests Traccar $connections "wrk.format('POST', '/v1/traccar', nil, '{\"device\":{\"uniqueId\":\"r$connections-' .. d .. '\"},\"position\":{\"fixTime\":' .. t .. ',\"latitude\":52,\"longitude\":21}}')"
done
