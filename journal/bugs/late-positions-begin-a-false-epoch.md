# Late positions of sound trackers began a false epoch

- **Found by:** models that tested 0.6.0, on real nodes and with the gate of sound trips.
- **How it showed:** A parked trailer sent nine positions that its link had dropped, got a live exit in `epoch` 1, and paged a theft. So did a truck with uneven intervals, and one whose first positions came late while its counter stood at 362 million.
- **Cause:** A look-up called a position new if it lay off the way between its saved neighbours, or in a step of the usual length. It never asked whether the saved track lacked that number. A first `seq` above 4,194,303 is not kept, so nothing seemed to lead up to it. And any five positions proved a clock that was set back, live or not.
- **Fix:** [A fault needs a contradiction](../a-fault-needs-a-contradiction.md). Look-ups compare numbers too, and `Relapse` says what else may begin an epoch.
- **Cost:** One batch by a clock that was set back, which nothing contradicts, waits for the next.
- **Test:** `SoundOrderTest`, its first three.
