# Every checkpoint writes every remembered outage again

- **Found by:** [measuring an aged fleet](../resting-pasts.md#what-is-left).
- **How it showed:** Its checkpoints were 4 to 20 times as large as a young fleet's, and it cost 1.4 to 2.1 times as much to judge.
- **Cause:** An outage that got no backlog is remembered for a day, in about 350 bytes of its device's state. Those bytes never change, but a checkpoint holds all of that state.
- **Not built:** Files of dormant outages that checkpoints list, as they list segments. They must be the same on every replica, and erasures and compactions must reach them.
- **Still open:** All of it. No alert is wrong.
- **Test:** `LongPastTest.theirCheckpointIsNotTwiceThatOfTrucksWithNoOutage`, which is expected to fail.
