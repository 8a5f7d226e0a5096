# Open: a replay that begins midway can be judged as new
- **Found by:** its developer, a model.
- **How it showed:** with no `seq`, five old positions that come at their own pace, with no live one among them, are judged again. A wild time in a last row is believed for up to 366 days. In a file with neither `seq` nor `received_at`, a clock that goes back is taken for a replay.
- **Cause:** in each, the rows are exactly those of a sound tracker whose clock was set back, or that slept.
- **Fix:** for a device with a sound `seq`, a replay from midway is [no restart](rules-retired-replay-alerts-again.md). With none, only a record of every position could tell, and the engine keeps none.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `WrongClockTest.aReplayFromMidwayAtItsOwnPaceIsOld`, marked as a known bug.
