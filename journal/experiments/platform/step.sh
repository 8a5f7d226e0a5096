#!/usr/bin/env bash
# One machine's steps in a run on many machines. Each returns at once, and leaves its record in RECORD.
#
#   step.sh node FOLDER HOST:PORT RACK JOIN NODES [OPTION...]
#   step.sh zones SLICE
#   step.sh bench SLICE HOST ZERO [OPTION...]      ZERO is the Unix time at which the load begins
#   step.sh touch UNIX-TIME                        until then, holds the memory that is free
#   step.sh profile UNIX-TIME SECONDS NAME
#
# All need LAUNCHER and RECORD. A node needs WAYPOST_SECRET, a profile ASPROF, and the others WAYPOST_URL, WAYPOST_KEY, WORKLOAD, SCALE and SEED.
set -eu
watch=$(dirname "$0")/watch.py
mkdir -p "$RECORD"
exec >>"$RECORD/steps" 2>&1
case $1 in
  node)
    "$watch" "$RECORD" "$LAUNCHER" node --data "$2" --listen "$3" --rack "$4" --join "$5" --initial-nodes "$6" "${@:7}" &
    ;;
  zones)
    "$LAUNCHER" simulate "$WORKLOAD" --scale "$SCALE" --seed "$SEED" --slice "$2" --zones-only >"$RECORD/zones" 2>&1 &
    ;;
  bench)
    echo "$4" >"$RECORD/zero"
    "$watch" "$RECORD" "$LAUNCHER" bench "$WORKLOAD" --scale "$SCALE" --seed "$SEED" --slice "$2" --no-zones \
      --webhook-host "$3" --start "$(date -u -d "@$4" +%FT%TZ)" --timeline "$RECORD/timeline.csv" "${@:5}" &
    ;;
  touch)
    # A virtual machine's host takes 20 times as long as the kernel over a page that the machine has never used.
    python3 -c '
import mmap, re, sys, time
time.sleep(max(0, int(sys.argv[1]) - 45 - time.time()))
memory = mmap.mmap(-1, (int(re.search(r"MemFree: *(\d+)", open("/proc/meminfo").read())[1]) << 10) - (1 << 30), mmap.MAP_PRIVATE)
memory.madvise(mmap.MADV_HUGEPAGE)
for at in range(0, len(memory), 4096):
    memory[at] = 1
    if time.time() > int(sys.argv[1]):
        break
time.sleep(max(0, int(sys.argv[1]) - time.time()))' "$2" &
    ;;
  profile)
    order() { "$("$LAUNCHER" --java-home)/bin/jcmd" -J-Xmx64m "$(<"$RECORD/pid")" JVMTI.agent_load "$ASPROF" "\"$1\""; }
    {
      sleep $(($2 - $(date +%s)))
      order start,event=cpu,interval=10ms,threads
      sleep "$3"
      order "stop,collapsed,total,threads,file=$RECORD/stacks-$4.txt"
    } &
    ;;
esac
