# A shard with no quorum stops the corrections of the others

- **Found by:** the tester of larger clusters, a model.
- **How it showed:** A complete late backlog in a healthy shard corrected no visit in 75 s, and its wait always ended "in 0.2 s".
- **Cause:** A whole backlog was due at its arrival, which lies 0.2 s ahead of the clock of waits. That clock stood still.
- **Fix:** It is due at the clock's present time.
- **Wrong guesses:** None.
- **Cost:** None known. A backlog with positions missing still waits, since they may be what is held up.
- **Test:** `LateBacklogTest.aWholeBacklogIsReadWhileTheClockStandsStill`. The script then had all vans corrected in 2 s.
