# `zone_bytes` never falls, so steady editing ends in refused edits
- **Found by:** the authors of the catalog, models.
- **How it showed:** By arithmetic: the default 4 GiB holds about 25M ordinary revisions. An operator that imported 10M unchanged zones each day was refused its edits after two months.
- **Cause:** The quota counted all that an operator had ever added to the journal.
- **Fix:** `ZoneUsage` notes, for each day, how many of those bytes were history: all but the last revision of each zone. What was history 180 days ago no longer counts. So steady editing levels off, and the quota bounds the zones and half a year's edits.
- **Wrong guesses:** Forgiving each replaced revision its size. A shape that is put back costs 4 bytes, so two shapes in turn would earn credit. Counting only the zones in force would let one key fill every disk in a day.
- **Cost:** No disk is freed: every revision is still kept, so the journal can grow by an operator's quota every 180 days. `zones.index` has a new format, so a node's first start after the upgrade builds the index from the journal.
- **Test:** `RepeatedImportTest.replacedRevisionsStopCountingAgainstTheQuota`, which fails without the fix, and the two after it.
