# A node with a wrong clock answered about zones by that clock
- **Found by:** the tester who checked the record of requests, a model.
- **How it showed:** Through a node that was 2 h fast, a pending shape showed as in force, and a zone with a pending delete gave 404 and was missing from the export.
- **Cause:** `ZoneStore.at` and `Catalog.stage` read the machine's clock.
- **Fix:** They correct it by [the last vote](slow-clock-loses-edit.md), if that is over 2 s away. A node that has never had a vote still goes by its own clock.
- **Wrong guesses:** None.
- **Cost:** None beyond the votes.
- **Test:** `CatalogTest.aNodeWithAWrongClockShowsZonesAsOfTheOthersTime`, which fails without the fix.
