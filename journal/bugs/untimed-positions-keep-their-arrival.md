# Reviews sorted positions with no time by their arrival

- **Found by:** a model that tested 0.6.0, with seeded trips of sound trackers on poor links.
- **How it showed:** A tracker with only a `seq` sent the end of a backlog in time and the rest late. The review blamed its clock, and an absence stayed billed as dwell. Positions from before the first gave visits of no length, at the time when they came.
- **Cause:** `UntimedRows` went by `seq` only for a late position between two timely ones. Every other one kept the time of its arrival, and the track is sorted by time.
- **Fix:** `UntimedCount` gives every number of a count a time that never goes back. A position that waited for another has that one's time, as it had live. Those before the first are taken at the pace of the first eight. A count ends where an engine that gets the positions as they came sees a restart, and no longer at any copy that differs.
- **Cost:** None that was measured. No format changes.
- **Wrong guess:** That only timely positions need be remembered. A retry of a late one then passed for timely, and moved all later times to its arrival (seed 1,356).
- **Test:** `SoundClocksTest.withNoTimesABacklogInTwoPartsSplitsAStay` and `withNoTimesThoseBeforeTheFirstAreTakenAtItsPace`.
