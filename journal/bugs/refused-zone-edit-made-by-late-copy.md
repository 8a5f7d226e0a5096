# A zone edit that was refused is made by a later copy of it
- **Found by:** a tester, a model, as a lead.
- **How it showed:** A deletion got 404, and the zone was then created. The deletion, sent again with its `Idempotency-Key`, deleted it. By the code, the same holds after a 412 once the condition is met. The edit is still made only once.
- **Cause:** `ZoneEditsApi` gives these refusals before anything is logged, so the catalog remembers nothing under the request's id. A copy that waits in a paused node is dropped if its connection has closed, so this takes a client that resends after a refusal, or a proxy that keeps the connection.
- **Open:** No fix has been tried. Logging a record for each refusal would close it, but lets refused requests grow the catalog outside any quota, and the record would have to hold the answer for the copy.
- **Test:** `RetriedWritesIT.aLateCopyOfARefusedZoneEditUndoesNoLaterOne`, a known bug.
