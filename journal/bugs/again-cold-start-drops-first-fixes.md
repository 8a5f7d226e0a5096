# After a reboot with three messages that have no fix, the first two real fixes are lost
- **Found by:** the tester of the fixes to the engine and the files, a model.
- **How it showed:** A visit within them gave no alert. Release 0.2.0 did this rightly.
- **Cause:** The fix for K2 counts strays towards the proof that a clock was set back. Starting over then dropped them.
- **Fix:** `Counters.weighStale` sorts them again in the new epoch.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `WrongClockTest.theFirstFixesAfterARebootAndAColdStartAreJudged`, which fails without the fix.
