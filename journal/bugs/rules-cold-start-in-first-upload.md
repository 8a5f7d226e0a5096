# A cold start within a device's first upload lost what came before it
- **Found by:** the tester of the rules, a model.
- **How it showed:** a log had 5000 to 5099, a reboot with rows dated 1980, and the new count. The old count was judged last, or not for minutes.
- **Cause:** the old count still waited for lower numbers. The row with no fix was taken for the true first position, and the new count went on from it.
- **Fix:** under rules V3 a position with no fix and a wild date does not go before those that wait to be first. The new count is then a restart as any other.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `WrongClockTest.aColdStartInAFirstUploadLosesNothingBeforeIt`, which fails without the fix.
