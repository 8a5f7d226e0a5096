# `replay` ignores the last one or two positions after a restart
- **Found by:** a tester, a model, as a lead.
- **How it showed:** a file that ended just after a reboot lacked the alerts of its last rows.
- **Cause:** a restart takes three positions to prove, and the end of a file ended every wait but that one.
- **Fix:** the end of a file does what a retirement does, in `Waits.endAll`.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ReplayTest.soDoesTheWaitForTheThirdPositionOfANewCount`, which fails without the fix.
