# Erasures did not end while disks were slow

- **Found by:** a recorded run on five nodes with twelve shards, while the machine's load was over 400.
- **How it showed:** 50 of 83 erasures were still `erasing` three minutes after the last fault, some of them eight minutes old. Only followers were awaited, and each answer named other shards.
- **Cause:** A follower counted as unclean while any checkpoint was on its way to it, and an unclean replica asks for another checkpoint. So two followers kept each other busy, and all 24 were seldom seen clean at once. Each look also synced the log's folder once for every open erasure, which slowed the disks further. This was read from the code and the answers, as the nodes' files had gone.
- **Fix:** A replica that has been seen clean stays so, until its own checkpoint shows that the erasure needs another purge (`Shedding`). In the next run of that size, all 88 erasures were done within 2 s of the check after the load.
- **Test:** `ErasureIT.assertIsNotAwaitedAgainForALaterCheckpoint`. It has not been run without the fix.
