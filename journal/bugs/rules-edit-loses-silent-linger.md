# Renaming a zone holds back the silent lingers in it
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** a linger came an hour late, or never if the device left first.
- **Cause:** `Silence.fireLingers` skipped every pair whose zone had a newer revision.
- **Fix:** under rules V3 a pair that the new revision keeps open is pinned to it when its linger is due, and fires. The sweep pins only a pair whose silent linger has changed.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `SavedAgainTest.aSilentLingerFiresOnTimeUnderARenameOrARedrawThatKeepsTheDevice`, which fails without the fix. The script then saw the right outcome.
