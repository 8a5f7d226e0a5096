# Positions that came in time were never judged

- **Found by:** a model that tested 0.6.0, with the gate of sound trips, in 36 of 30,000 trips. The cause had not been traced.
- **How it showed:** A slow tracker with no `seq` lost alerts, though all its positions came within their waits. So did one with no times, after a backlog of over 100 positions.
- **Cause:** `LiveOrder` took any step of over 30 minutes for a leap of the clock, and left out or moved the positions beside it. With no times, a backlog that came at once left no time for the numbers up to the live position, which then passed for a wild one.
- **Fix:** Held runs that rise from a sound past are not given to `LiveOrder`. A position between two others that are minutes apart may lie anywhere. A gap remembers that our clock saw time for its numbers.
- **Test:** `SoundOrderTest.withNoSeqALongSleepInABatchIsNoLeapOfTheClock` and `withNoTimesABacklogOfHundredsIsNoLeapOfTheCounter`.
