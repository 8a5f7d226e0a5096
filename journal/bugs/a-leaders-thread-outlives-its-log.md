# A leader's thread outlived its log

- **Found by:** CI, once.
- **How it showed:** A test of `ShardsTest` failed with "SegmentedRaftLog is expected to be opened but it is CLOSED", from a node that was stopping. The library that the tests wait with hands any thread's uncaught exception to whichever test is waiting.
- **Cause:** Ratis tells a leader's event thread to stop, and closes the log without waiting for it. A thread that is in the middle of a round then reads the closed log. On a real node that prints a stack trace as a replica stops, and harms nothing.
- **Fix:** Each replica's Ratis threads are in a group, `QuietEnd`, that lets this one exception go.
- **Test:** `QuietEndTest` shows the rule. The race itself was not reproduced.
