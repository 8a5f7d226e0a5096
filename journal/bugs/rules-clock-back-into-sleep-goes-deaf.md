# A tracker whose clock goes back into the sleep before its restart goes deaf
- **Found by:** the tester of the alert rules, a model. It came with the fix for [a reboot's backlog](rules-reboot-drops-backlog.md).
- **How it showed:** a tracker counted from 1 at each ignition, and its clock went back an hour. Until the clock had passed the restart again, its visits came late, cut or never.
- **Cause:** the sleep is remembered as an outage of unknown length, and the live positions were timed within it. They were taken as sure backlog, so `Relapse` never saw them.
- **Fix:** under rules V3, a position that counts on from the highest, and neither keeps the old count's rhythm nor follows its backlog, may be live. Five at their own pace begin an epoch, and the outage is not read meanwhile.
- **Wrong guesses:** going by the number alone took a true backlog for new, if it came at its own pace and passed the live count. Without the longer wait, a tracker that reports every two minutes had its first positions judged twice.
- **Cost:** up to four such positions that are true backlog are read five intervals later. If the clock passes the restart within five positions, those before are still late or lost: 42 of 1,500 seeded trips, against 897 before.
- **Test:** `RebootTest.aClockThatIsSetBackIntoTheSleepBeforeARestartIsHeard`, which fails without the fix, and `butTheOldCountsBacklogAtItsOwnPaceIsNot`.
