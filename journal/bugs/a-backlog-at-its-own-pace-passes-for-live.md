# Open: a late backlog with no `seq`, or no times, can pass for live

- **Found by:** the gate of sound trips, in about 15 of 30,000.
- **How it shows:** A tracker goes silent, and hours later sends an old outage's positions as slowly as it took them (seed 17684). Or its backlog from before it was first heard comes in parts (109374, 123339). A false `epoch` begins, with live alerts.
- **Cause:** `Relapse` takes positions that keep arriving at their own pace for a clock that was set back, which looks the same. It also sees only the runs that the search lined up, so a backlog of many runs can seem to end well before the first position.
- **Open:** The first needs a choice, since a longer wait for proof would make a tracker with a reset clock deaf for as long. The second needs `Relapse` to see all held runs.
- **Beside it:** With no `seq` and a clock that runs an hour fast, a batch after a long silence can have its newest position passed over (104627, 116875). The cause has not been traced. And a late position that comes just when the next is due is held for up to three intervals.
- **Test:** `SoundOrderTest.withNoSeqABacklogThatComesAtItsOwnPaceBeginsNoEpoch`, a known bug.
