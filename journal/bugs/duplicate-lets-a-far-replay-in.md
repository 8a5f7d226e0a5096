# With no `seq`, one duplicate lets a far replay be judged as new
- **Found by:** a tester of the engine's fixes, a model. 0.2.0 is wrong too.
- **How it showed:** a recent row came twice, and then an old stretch from 13 km back at its own pace. Its visit was logged twice.
- **Cause:** `Relapse` wanted every stale position to be out of reach. The duplicate stayed first among them, and was near.
- **Fix:** a near position counts only if it is timed no later than the newest, since only then can it lead there.
- **Wrong guesses:** going by the newest five alone, as before, left a device deaf if its clock went back in an outage.
- **Cost:** None known.
- **Test:** `WrongClockTest.aFarReplayWithNoSeqIsKnownAfterADuplicate`, which fails without the fix.
