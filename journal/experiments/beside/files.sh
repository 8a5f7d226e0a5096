#!/usr/bin/env bash
# Writes the files that peers.sh and ways.sh play: files.sh FOLDER SEED
set -euo pipefail
root=$(dirname "$0")/../../..
"$root/comparisons/run" build
"$root/comparisons/run" generate day "$1/day" "$2"
"$root/comparisons/run" generate port "$1/port" "$2"
"$root/waypost" simulate day --scale 0.005 --seed "$2" --out "$1/fleet"
