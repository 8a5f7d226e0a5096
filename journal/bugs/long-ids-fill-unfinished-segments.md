# Positions of devices with long ids ran a node out of memory after they were saved
- **Found by:** a developer, a model, when the large case of inputs-mqtt-storm-kills-node still killed the node once MQTT was bounded.
- **How it showed:** OutOfMemoryError after 2.5 million positions with ids of 240 bytes, on a heap of 1.2 GB. Any way in could do it, at any rate.
- **Cause:** A shard's unfinished segment held each row with its ids in full, up to 192 MiB for each shard.
- **Fix:** `LongKeys` holds a key of 48 bytes or more once for each segment. Segments end where they did, and their files are the same.
- **Wrong guesses:** Ending segments sooner would have made replicas of two releases disagree on their files.
- **Cost:** A look-up and a copy for each row with such a key.
- **Test:** `LongIdsTest.rowsInMemoryDoNotRepeatThem`. The script's large case is right.
