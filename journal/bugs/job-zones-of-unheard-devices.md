# Job zones took uncounted memory once their devices were heard

- **Found by:** the developer who fixed `job-zone-dates-fill-the-heap`, a model.
- **How it showed:** By reading. A device takes about 30 bytes for each job zone that names it, from its first position on. Until then nothing was counted, so nothing was refused.
- **Cause:** Memory was counted after it had been taken, and one batch or import can take more than a heap has. An operator that had been small was also not looked at for up to 15 s.
- **Fix:** An owner reserves the memory of a batch's new devices before it queues the batch (`JobMemory`). An import is checked in the same way. New job zones make the engine count all its operators at once.
- **Wrong guesses:** I first meant to charge every name in the catalog when it is saved, and the expected failure asked for that. But finished jobs stay in the catalog and take no heap, so a dispatcher with no retention would in the end have been refused. That test was replaced.
- **Cost:** Once a catalog names devices over 100,000 times, an owner looks up each row's device before it queues it.
- **Test:** `JobMemoryTest`, `ZoneQuotasTest.oneImportCannotNameMoreDevicesThanThereIsRoomFor` and `JobLoadTest.aFewNewTrucksWithManyJobsAreCountedAtOnce`.
