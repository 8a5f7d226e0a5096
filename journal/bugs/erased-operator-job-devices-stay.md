# Checkpoints keep the ids of an erased operator's devices with jobs

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** After the erasure was done, the ids of all 20 devices that its job zones named were in checkpoints and in a new backup.
- **Cause:** `JobSweep` keeps its dates and calls by the device's key, outside the table of devices.
- **Fix:** An erasure that takes a device whole drops those too.
- **Cost:** Such an erasure looks through the shard's devices with jobs.
- **Test:** `ErasureNotesTest.norTheIdsOfDevicesWithJobs`, which fails without the fix.
