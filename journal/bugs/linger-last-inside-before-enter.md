# A presumed linger was last inside before its enter
- **Found by:** the testers of the record and of the clients, models.
- **How it showed:** A zone with `linger_when_silent` was drawn round a parked device. Its linger's `last_inside_at` was before `entered_at`, and differed from the exit's. Release 0.2.0 has it too.
- **Cause:** The linger took the last position's time, and the enter the edit's. Only exits were held to their enter.
- **Fix:** Under rules 3, lingers are too.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `PresumedTimesTest.aLingerInAZoneThatWasDrawnRoundADeviceIsNotLastInsideBeforeItsEnter`, which fails without the fix.
