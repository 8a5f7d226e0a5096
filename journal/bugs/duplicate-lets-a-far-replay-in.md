# Open: with no `seq`, one duplicate lets a far replay be judged as new
- **Found by:** a tester of the engine's fixes, a model. 0.2.0 is wrong too.
- **How it showed:** a recent row came twice, and then an old stretch from 13 km back at its own pace. Its visit was logged twice.
- **Cause:** `Relapse.isOutOfReach` wants every stale position to be out of reach. The duplicate stays first among them, and is near.
- **Fix:** none has been tried. Going by the newest five alone, as before, left a device deaf if its clock went back in an outage, which is worse.
- **Test:** `WrongClockTest.aFarReplayWithNoSeqIsKnownAfterADuplicate` is marked as a known bug.
