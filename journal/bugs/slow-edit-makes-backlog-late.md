# A slow zone edit made a backlog miss its wait
- **Found by:** the audit, in one of a dozen runs on starved nodes. Something like it had [shown once before](a-differing-copy-began-an-epoch.md#not-covered), and was not traced then.
- **How it showed:** Just after a failure, a device with no `seq` sent a live position, and its backlog 6.3 s later. The wait of 3 s had ended, so its alerts were late or missing.
- **Cause:** Promise 6 asks a sender to keep positions back until the revision that governs them is acknowledged. The audit's gateway did, and that edit took 4.4 s. Only slow saves count as our delay.
- **Fix:** `SlowEdits` reports an edit of up to 64 KiB as its operator's delay. On a real node, an edit was made to queue behind its operator's imports, between a live position and its backlog. Without the fix it took 5.0 s and the visit was `late`. With it, it took 4.6 s and the visit was in time.
- **Cost:** A cold node's first edit often takes over 0.5 s, which lengthens that operator's first waits by as much.
- **Wrong guesses:** That the cluster had measured its own saves as too short. They were prompt.
- **Test:** `SlowEditsTest`. On a real node, an edit of 5.2 s now leaves the visit its timely alerts. Release 0.5.0 had given none 8 s after an edit of 5.1 s.
