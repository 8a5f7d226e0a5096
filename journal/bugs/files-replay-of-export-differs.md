# `replay` of a cluster's exports differs from the cluster
- **Found by:** the tester of files and zones, a model.
- **How it showed:** For rows with `server_time`, the cluster logged enter, linger and exit, and the replay gave no alert. A retired truck's visit stayed open in the replay. A row that came about when an edit did could fall on its other side. The alerts of a `reclassify` were missing.
- **Cause:** The archive kept a sender's `received_at` in place of the arrival at the cluster, arrivals only to the second, and nothing of which edits the shard knew. Neither export said that a device was retired or reclassified.
- **Fix:** Under version 3 each archived row has a logged time, which is its entry's second but not before the last edit that the entry knew of (`Arrival`), and its entry's catalog version. The export dates it before the first edit that it did not know (`ClusterTimes`). A retirement is a row in its device's track, and so is each device's part in a `reclassify`. `positions` prints all this, and `replay` goes by it.
- **Wrong guesses:** The segment's format needed no new layout: a run with neither `seq` nor time cannot occur, so that pattern announces more bits. One row for a whole `reclassify` would not do: it has no place in the order of a device's rows of the same second.
- **Cost:** About 2 bytes for each run of up to 32 rows, up to 3 more for a track's first, and a column for runs near an edit or with a sender's `received_at`. A `reclassify` saves a row for each device that it reaches. `positions` prints two more columns, and rows with no place. What 0.2.0 logged has [its own fix](replay-of-old-history-differs.md).
- **Test:** `ZonesIT.soItDoesAfterAReclassify` and `soItDoesWithSendersTimesRetirementsAndQuickEdits`, which fail without the fix; `ClusterTimesTest` and `LoggedTimesTest`. The script is right afterwards.
