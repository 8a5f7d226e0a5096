# After one wild date, every future edit applies to that device at once
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** alerts for a dock that did not exist yet, and none for one that did.
- **Cause:** the time of a device's view only ever rose.
- **Fix:** under rules V3 a time that is plainly wrong brings revisions into force by our clock. A clock that goes back takes the view with it, as far as the last date that the device may have met. The upgrade does that for every device.
- **Wrong guesses:** None.
- **Cost:** the first use reads the dates of all catalog versions once. A device that ran less than 20 h ahead, or never kept our time, can [keep a revision that it met early](fast-clock-keeps-early-revision.md).
- **Test:** `WrongClockTest.aWildDateBringsNoFutureEditIntoForce` and `norDoesAClockThatRanAheadByHours`, which fail without the fix. The script then saw the right outcome.
