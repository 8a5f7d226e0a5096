# After a presumed enter and a retirement, the next enter is dated before the exit
- **Found by:** the tester of the fixes to the engine and the files, a model.
- **How it showed:** A zone was drawn round a silent device, which was then retired. Its backlog gave an enter 8 s before that exit, so two visits overlapped.
- **Cause:** That of [the same after a linger](again-retire-lets-time-go-back.md).
- **Fix:** The same.
- **Wrong guesses:** None.
- **Cost:** The same.
- **Test:** `RetirementTest.norBeforeOneThatFollowedAPresumedEnter`, which fails without the fix.
