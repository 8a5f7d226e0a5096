# One late position was held for three hours

- **Found by:** a model that tested 0.6.0, on three nodes.
- **How it showed:** An hourly tracker sent one late position. Its visit was not listed, `send --wait` hung, and `/v1/settled` stayed false.
- **Cause:** Its time was off the beat, so it was held for three usual intervals in case it began a new count.
- **Fix:** A position whose number and time both lie in a gap is late at once. With no `seq`, one that lies in a gap and did not come when the next was due waits a minute.
- **What is left:** One with no `seq` that comes just when the next is due may be the first by a clock that was set back, and still waits for up to three intervals.
- **Test:** `SoundOrderTest.aLatePositionOfAnHourlyTrackerIsNotHeld`. `EarlierTripTest` needed a backlog that is not yet whole, since the whole one no longer waits.
