# A glitch just before a reboot and a sleep splits a visit
- **Found by:** `IndifferenceTest`, run on new seeds by a model.
- **How it showed:** at seeds 3126 and 600212, a presumed exit and a new enter in one stay.
- **Cause:** the position that disproved the glitch was a stray, which waits for two more to prove the restart. The glitch was believed meanwhile.
- **Fix:** before a possible glitch raises a presumed alert, strays that count from the start are taken for a restart.
- **Wrong guesses:** the first fix used the `floor` of the last stray, which no snapshot keeps, so a restored replica could differ. `SimulationTest.soDoStraysThatAreTakenUpAfterARestore` shows that.
- **Cost:** None known.
- **Test:** `RebootTest.aGlitchJustBeforeARebootAndASleepIsNotBelieved`, which fails without the fix.
