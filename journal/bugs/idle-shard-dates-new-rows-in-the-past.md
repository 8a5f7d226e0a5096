# An idle shard dated new rows by a time long gone, and retention erased them
- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** All clocks stepped two days forward, or a cluster came back after two days with one clock that had stood still. With a retention of a day, positions that came 10 s later were gone within 12 s: 80 of 80, and 30 of 80. Release 0.2.0 kept them.
- **Cause:** [An earlier fix](clock-error-moves-between-nodes.md) believes a leap only 1.5 s after the first vote that sees it, and dated entries by the old time until then. An owner voted only when it logged an entry.
- **Fix:** An owner votes in every turn, and logs nothing while a leap settles. A return to a time that was agreed before holds nothing up, since reports that come late look like that.
- **Cost:** Positions wait up to 1.5 s when most of a shard's clocks leap forward. Those that come before a follower's next report, at most 150 ms after the leap, are dated as if they had come just before it.
- **Test:** `MajorityClockTest.nothingIsDatedWhileALeapSettles` and `votesThatCameLateHoldNothingUp` pin the rule. No test in the build sets a node's clock, so the owner's use of it was checked on real nodes: 80 of 80 positions stayed in both cases, and also when they came 0.4 s after the leap.
