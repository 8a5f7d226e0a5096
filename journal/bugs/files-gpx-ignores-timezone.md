# `--timezone` is ignored for GPX times that give no zone
- **Found by:** the tester of files and zones, a model.
- **How it showed:** Every alert was two hours out.
- **Cause:** `GpxRows` added a Z whatever the flag said.
- **Fix:** It does so only if no zone is given.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `MisreadTest.gpxTakesTheZoneThatIsGivenAndKnowsALostFix`, which fails without the fix.
