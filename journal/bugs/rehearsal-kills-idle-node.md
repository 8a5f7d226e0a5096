# The rehearsal filled the heap of an idle node

- **Found by:** a model that tested 0.6.0.
- **How it showed:** An operator imported 520,000 circles of 2 km in one town, and sent nothing. Every node ran out of its 3 GB of heap, and did so again after each restart.
- **Cause:** The rehearsal judges 10,000 made-up vehicles among the real zones, with none of a shard's guards. Each stood in 4,000 zones, and all their alerts were kept. With 3,000 stacked zones one act made 1,070 MB of alerts.
- **Fix:** A made-up position among over 512 zones is left out, and an act ends once it has 8 MiB of alerts. That bounds its open episodes too.
- **Wrong guesses:** That the bound on alerts would do alone. One entry has 1,000 positions, and each can open 50,000 episodes before the bound is looked at.
- **Cost:** The code for very crowded places is not compiled in advance.
- **Test:** `RehearsalTest.stackedZonesRaiseNoMoreAlertsThanASmallHeapHolds`.
