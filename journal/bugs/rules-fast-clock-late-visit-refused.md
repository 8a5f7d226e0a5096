# A fast clock's late visit was dropped if its zone had a pending revision
- **Found by:** the tester of the rules, a model.
- **How it showed:** a clock that was an hour ahead was corrected as an outage ended. The dock was to be renamed within that hour, and the backlog's visit gave no alert.
- **Cause:** the backlog was judged by its own times, and so by a revision that the device had given up. No late visit may be ahead of its pair's present revision.
- **Fix:** under rules V3 a late backlog meets no revision that is dated after the device's present.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `WrongClockTest.aFastClocksLateBacklogMeetsNoRevisionThatTheDeviceHasGivenUp`, which fails without the fix.
