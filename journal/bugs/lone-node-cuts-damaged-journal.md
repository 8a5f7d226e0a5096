# A lone node cuts its zones off at a damaged record

- **Found by:** the tester of the operator's tools, a model, by reading. A developer, a model, showed it on a real node.
- **How it showed:** One bit of the fourth of 20 zones was flipped while the node was stopped. At its start it cut `zones.journal` there, and its shards then waited for the missing versions for good.
- **Cause:** A start takes the first bad record for a torn end, and counts on other nodes for the rest. The catalog's log has those edits only until its next checkpoint.
- **Fix:** Whatever is cut off is kept beside the journal (`CutEnds`), until that generation is deleted, as an operator's erasure makes it. A lone node first loads all generations, and refuses to start if they end before the version in its catalog's checkpoint. It then cuts nothing, so a passing read error or a repair by hand costs only a start.
- **Other options:** Keeping a copy only if a sound record follows misses a damaged length and a damaged last record. Refusing at any bad record would stop a node after a plain power cut, which can leave sound records behind a torn one. The checkpoint's version tells the two apart, since the log has all that comes after it.
- **Cost:** A start reads the zeros after the last record, up to a quarter of the file. A damaged node needs free disk for what it cuts off.
- **Test:** `JournalTest.damageToOneRecordDestroysNoLaterOnes`, `GenerationsTest.theOnlyCopyIsRefusedUnchangedIfAnyByteOfItIsDamaged`, and on a real node `WaitsIT.aLoneNodeLeavesItsDamagedZonesAsTheyAre`.
