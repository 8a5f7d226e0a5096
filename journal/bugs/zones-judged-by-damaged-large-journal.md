# Damage to a `zones.journal` of over a fifth of the machine's memory is judged by until it is mended
- **Found by:** the author of the journal's check, a model.
- **How it showed:** A zone's bounds changed with the file.
- **Cause:** Such a journal is read in a mapping of the file, so that a small node can serve a large catalog. [Holding a copy](zones-judged-by-damaged-journal.md) cures only smaller ones.
- **Fix:** `BlockSums` keeps a checksum in memory for each 512 bytes. Every read of a zone goes through `Revisions`, which in a mapped journal has `MappedZones` check its blocks first. A reader that meets damage fetches the record from another node, and waits until one has it. A zone of over 16 KiB is checked once a second, so damage to one that is in use can still be judged by for that long.
- **Wrong guesses:** That the records' own checksums would have to serve, though each covers up to 2 MB. That a shard would have to give up an entry midway: it can wait there.
- **Cost:** In a mapped journal, a look-up that tests one small shape took 1.4 µs where it had taken 1.1 (500,000 boxes, one thread, three runs). Every journal's checksums take 0.8% of its size in memory. If no node has a good copy, whatever needs that zone waits, with the rest of its shard.
- **Test:** `ZoneStoreTest.damageToAJournalThatOutgrowsMemoryReachesNoJudging` and the two after it, which fail without the fix.

## Zones of over 16 KiB

The second of trust is gone. What is read for each position (the shape, the id, the linger and the margin) now comes from a copy on the heap, which is checked once
when it is made. The copies share a cache of a 32nd of the heap. Edits and exports check the whole zone in the file at each use, which they read anyway.

| Option | Why not |
|---|---|
| Check the whole zone at each use | The largest zone has 1,600 blocks, and is tested for each position near its edge |
| Check only the blocks that a search reads | The guard would have to reach into every read of the shape's tree, also where the journal is in memory |
| Map the file privately and touch a large zone's pages | Nothing bounds those pages, and they would hide a later mending of their neighbours |

`ZoneStoreTest.norDoesDamageToALargeZoneThatIsInUse` shows it. The cost of a cache that is too small for the zones in use was not measured.
