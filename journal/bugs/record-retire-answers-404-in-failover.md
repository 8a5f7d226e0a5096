# In a failover, retiring a device succeeds and answers 404
- **Found by:** the tester of the clients' record, a model.
- **How it showed:** 12 of 1,158 requests got 404, although each had retired its device.
- **Cause:** The question was put again to the new owner, which no longer found the device.
- **Fix:** `Retirements` notes the request's id in the shard's log, round the order. A repeat finds the note, orders nothing and succeeds. Release 0.2.0 replicates notes, so no format changes.
- **Wrong guesses:** None.
- **Cost:** Up to 60 kB of notes in a shard.
- **Test:** `RetriedWritesIT.copiesRetireADeviceOnceAndAllSucceed`. The script is right afterwards.
