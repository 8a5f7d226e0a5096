# A shard that 0.4.0 started empty stays so after the upgrade

- **Found by:** a developer, a model.
- **How it showed:** Nine nodes that 0.4.0 had [stopped and overridden](compaction-then-override-empties-shard.md) came back with 193 of 200 positions, and in another run with 119.
- **Cause:** Sound copies came back only for shards with no owner. One that had been started empty had an owner, and perhaps newer positions.
- **Fix:** `Rescue` reads each `SoundCopy` once, and saves what the shard's lineage does not hold. The second run then had all 200 positions and their 200 alerts, with no id twice.
- **Wrong guesses:** None.
- **Cost:** Those positions are judged again as a backlog, so the old log of alerts does not come back. That run listed 221 rows. The likely cause, which was not checked, is that two nodes saved the same rows from their copies at once.
- **Test:** `RescueTest.andFromACopyThatAnEarlierReleaseSetAsideThoughItWasSound`.
