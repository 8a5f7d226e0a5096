# A late position that was sent five times passed for a stuck clock

- **Found by:** the tester of the record of requests, a model, on a cluster whose failover made a client retry.
- **How it showed:** A late position with no `seq` corrected nothing, and its device was named for a fault of its clock.
- **Cause:** Five copies in a row of an overtaken position were always taken for a parked device whose clock had gone back and stuck.
- **Fix:** They are not if the position fills a gap exactly, or fits in one and its copies come out of the device's rhythm.
- **Wrong guesses:** None.
- **Cost:** A clock that sticks at just the time and place of a missing position is not noticed.
- **Test:** `ReviewsKeepRightVisitsTest.aLatePositionThatIsSentManyTimesIsNoStuckClock`.
