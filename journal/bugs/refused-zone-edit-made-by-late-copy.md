# A zone edit that was refused was made by a later copy of it
- **Found by:** a tester, a model, as a lead.
- **How it showed:** A deletion got 404, and the zone was then created. The deletion, sent again with its `Idempotency-Key`, deleted it. The same held after a 412 once the condition was met.
- **Cause:** `ZoneEditsApi` gave these refusals before anything was logged, so the catalog remembered nothing under the request's id.
- **Fix:** The refusal of a request with that header is logged first, and remembered with its answer among the last 100,000 requests. It takes no catalog version. Of two copies that race, the one that is logged first decides for both. `If-Match` and `If-None-Match` now count in a request's id, and the console takes a new key after a 412, so that a corrected request is no copy.
- **Wrong guesses:** That a refusal needs a record in the catalog, which would grow outside any quota.
- **Cost:** A write to the catalog group's log for each such refusal, in a new kind of entry, which is not used while a member may run 0.2.0. An edit that was refused for a quota can still be made by a copy once there is room.
- **Test:** `RetriedWritesIT.aLateCopyOfARefusedZoneEditUndoesNoLaterOne`, which failed without the fix, and `aCopyOfARefusedZoneEditGetsTheSameAnswer`; `CatalogTest.aRefusalTakesNoVersionAndOutlivesACheckpoint`.
