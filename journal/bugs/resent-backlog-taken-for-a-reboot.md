# A repeated row of a fast clock's backlog is taken for a reboot
- **Found by:** a tester of the engine's fixes, a model. 0.2.0 was right, and the fix for [a count that restarts in a gap](reboot-fills-an-open-gap.md) made one repeated row enough.
- **How it showed:** a tracker's clock was set back in an outage. It sent a live position, and then its backlog in two uploads that overlapped. The rest of the backlog began an epoch and was judged after the live positions, so a visit was doubled.
- **Cause:** a copy of a row that had just been judged was timed after the highest held position, so it became a stray. The rest of the backlog then went on from it.
- **Fix:** under rules V3, a position is no stray if it is at or before the last one judged by both `seq` and time, and is timed in our future.
- **Wrong guesses:** at first the highest position also had to show our time. Its mark keeps the fast clock's later time, so that changed nothing.
- **Cost:** None known. A copy that is not in our future, as in a file with no `received_at`, can still become a stray.
- **Test:** `WrongClockTest.aFastClocksBacklogThatIsPartlySentAgainIsNoRestart`, which fails without the fix, and `butARestartOnTheCorrectedClockIsOne`.
