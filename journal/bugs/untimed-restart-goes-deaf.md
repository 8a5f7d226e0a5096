# A tracker with no times went deaf after a reboot

- **Found by:** a model that tested the fix for [false epochs](late-positions-begin-a-false-epoch.md). No release had it.
- **How it showed:** A van with `seq` and no `time` rebooted at 5014, and was next heard at 5. It drove through a yard with no alert, and its positions were taken as late. So were those of trackers that send batches, or resume from a saved number.
- **Cause:** With no times, every number that was not heard lies in a hole, and nothing can contradict it. `Relapse` then wanted a count that begins at 3 or less, or that keeps the old beat, however long positions kept coming.
- **Fix:** `Latecomers` asks such runs for a ground only if they end with the last number of their hole. The search decides about the rest, as under rules 6. A position with no time also waits for the next one again, even if it came out of turn.
- **What was tried:** Of 2,048 generated trips with no times and one restart, 303 were right on 0.6.0 and wrong before the fix. The first change alone left 6, and both leave none. Judging such devices wholly by rules 6 also left none, but got one more of 998 sound trips wrong.
- **Cost:** A late backlog with no times that stops short of the end of its hole can begin a false epoch, as in 0.6.0. The gate of sound trips now fails 5 of 5,000 and not 3, through two such devices that get one (seeds 1908 and 3649). One late position with no time is held for up to three intervals, also as in 0.6.0. And 437 of those trips are wrong on both versions, which has not been traced.
- **Test:** `SoundOrderTest.withNoTimesARestartIsHeardAtAnyNumber`. It shows the first change. Only the generated trips show the second.
