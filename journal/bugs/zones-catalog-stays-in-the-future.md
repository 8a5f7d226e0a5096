# A catalog that 0.2.0 dated in the future stays so until that date
- **Found by:** the author of the fix for fast clocks, a model.
- **How it showed:** After an upgrade, each new edit still had the future date, so devices that keep time met none of them.
- **Cause:** No version's time was before its predecessor's.
- **Fix:** An edit that finds the catalog over a minute ahead of the agreed time first logs a record of kind 7, which sets its clock back. Old versions keep their times. A search by time looks only at the versions that its entry knew, so old entries give their old alerts.
- **Wrong guesses:** Letting any commit set the clock back: a node that was paused can log one with an old time.
- **Cost:** It takes an edit, once every node is upgraded. If most clocks are far behind at an edit, backlogs from before that edit meet it.
- **Test:** `CatalogTest.aCatalogThatRelease020DatedAheadIsSetBackByTheNextEdit`, which fails without the fix.
