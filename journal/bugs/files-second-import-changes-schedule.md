# Importing a file again deletes a zone for good, or brings back a replaced revision
- **Found by:** the tester of files and zones, a model.
- **How it showed:** "Closed now, open from T", imported twice, left no zone.
- **Cause:** `ZoneEdit` decided for each state by itself whether it was news, before the earlier ones were applied.
- **Fix:** Under record kind 6, `ScheduleEdit` compares the schedule that all of a zone's states give with the present one, and makes only the difference. History that is there already still makes no revision, as promised, even if the zone has been edited since.
- **Wrong guesses:** Dropping repeated deletions before comparing failed on histories that hold two in a row, and dropping every idle pending deletion lost one that a later edit needed. The seeded test found both.
- **Cost:** The new rules wait until every node is upgraded.
- **Test:** `RepeatedImportTest.aZoneThatIsClosedUntilADateStillOpensAfterASecondImport`, and `seededHistoriesImportOnceAndAgreeWithReplay` on 20,000 histories (800,000 were run once). The script is right afterwards.
