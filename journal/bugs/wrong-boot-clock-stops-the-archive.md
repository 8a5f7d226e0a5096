# After a wrong clock, nothing was archived or expired

- **Found by:** a model that tested 0.6.0.
- **How it showed:** New history stayed on the disks, its `received_at` was ten hours ahead, and a feed from a later time gave its alerts.
- **Cause:** Each compared a stamp with the time of day.
- **Fix:** [A clock for stamps](../stamps-after-a-wrong-clock.md) converts between them. A cursor that is a time asks each shard for its stamp.
- **Wrong guesses:** None.
- **Cost:** One question to each shard when a reader begins at a time. If a shard is down, that waits up to 4 s.
- **Test:** `SetBackClockTest`, `WaitsIT.feedsAndRetentionGoByTheRightTimeAfterABootWithAWrongDate`.
