# Visits by tag keep a zone's old tags for a silent device

- **Found by:** the tester of the feed, sinks and queries, a model.
- **How it showed:** After a zone was tagged anew, a silent trailer's open visit was listed under the old tag, and so was the finished one once it was retired.
- **Cause:** Tags were looked up by the pair's revision, which moves on only when the device reports.
- **Fix:** An open visit has the tags of the revision in force.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `FiltersTest.aSilentDevicesVisitHasTheTagsThatItsZoneHasNow`, which fails without the fix.
