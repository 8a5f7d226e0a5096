# Open: `replay` of a cluster's exports differs from the cluster
- **Found by:** the tester of files and zones, a model.
- **How it showed:** For rows with `server_time`, the cluster logged enter, linger and exit, and the replay gave no alert. A retired truck's visit stayed open in the replay. A row within a second of an edit could fall on its other side.
- **Cause:** The archive kept a sender's `received_at` in place of the arrival at the cluster, and arrivals only to the second. Neither export said that a device was retired.
- **Fix:** Those three are fixed. Under version 3 each archived row has a logged time: its entry's second, but not before the last edit that the entry knew of (`Arrival`). A retirement is a row in its device's track. `positions` prints both, and `replay` goes by them. Two cases remain. A `reclassify` concerns no one device, so it has no place in a track or in the export. And a row that is logged while an edit is still on its way to the shard, in a later second than the edit's, is replayed after it: storing the catalog version with each track would settle that, at about 4 bytes a track.
- **Wrong guesses:** The segment's format needed no new layout: a run with neither `seq` nor time cannot occur, so that pattern announces four more bits.
- **Cost:** Half a byte for each run of up to 32 rows, and a column for runs near an edit or with a sender's `received_at`. `positions` prints two more columns, and rows with no place. What 0.2.0 logged is replayed as before.
- **Test:** `ZonesIT.soItDoesWithSendersTimesRetirementsAndQuickEdits` and `LoggedTimesTest`. The script is right afterwards. `ZonesIT.soItDoesAfterAReclassify` is expected to fail.
