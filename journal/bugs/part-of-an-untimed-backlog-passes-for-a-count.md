# A review took part of a backlog with no times for a new count

- **Found by:** the gate of sound trips, with seeds 3297 and 4942. Release 0.6.0 has both right.
- **How it showed:** A parked tracker with no `time` sent a backlog. The review gave up, and blamed a clock that the tracker does not have.
- **Cause:** [The fix that keeps two counts apart](review-merges-two-untimed-counts.md) asked too little of a new count. Positions that trickled into their gap at the live pace counted as filling it only if the engine had called them late. And whether the old count goes on was read from the very next position, which in a backlog that comes newest first is more of that backlog.
- **Fix:** Numbers within a count's range begin no other unless they run into a used number or the engine restarted there. The count goes on if its next number comes before any other position reaches its range.
- **Numbers:** Of 998 generated trips with no times and one restart, one went from wrong visits to right and one the other way. Of 738 sound ones, one more is right.
- **Test:** `SoundClocksTest.withNoTimesAPartOfABacklogIsNoNewCount`.
