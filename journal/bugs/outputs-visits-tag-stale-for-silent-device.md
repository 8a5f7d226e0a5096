# Visits by tag keep a zone's old tags for a silent device

- **Found by:** the tester of the feed, sinks and queries, a model.
- **How it showed:** After a zone was tagged anew, a silent trailer's open visit was listed under the old tag, and so was the finished one once it was retired.
- **Cause:** Tags were looked up by the pair's revision, which moves on only when the device reports.
- **Fix:** An open visit has the tags of the revision in force. Under the third rules, a retirement logs its exits under that revision.
- **Wrong guesses:** raising only the exit's revision let a backlog after the retirement take the pair back to an older one, which `UpgradeTest` showed. The device now keeps its view through the retirement.
- **Cost:** one more number for each retired device in a checkpoint of the third rules.
- **Test:** `FiltersTest.aSilentDevicesVisitHasTheTagsThatItsZoneHasNow` and `RetirementTest.aSilentDeviceExitsUnderTheRevisionInForceAndNeverGoesBack`, which fail without the fix. The script then gave the new tag, open and retired.
