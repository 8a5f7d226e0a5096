# An outage of the archive ends a recomputation half applied

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** The store was down for 20 s while a recomputation was applied. It ended as `failed` with 42 of 60 visits made, and applying it again got a 409.
- **Cause:** `ShardWork` gave up at its third exception of any kind, with tries 5 s apart.
- **Fix:** A store that cannot be read has its own exception. `Setbacks` never counts that, a damaged segment or a failed call to a peer, and backs off from 5 to 30 s. The job shows the cause in `waiting_for`. A job that failed while it was applied can be applied again, which also finishes those that 0.4.0 left.
- **Wrong guesses:** Treating every `IOException` as passing was considered first. A period that needs too much memory throws one too, and that job would have blocked its operator for good.
- **Cost:** A job waits without end for an object that nobody repairs. If it is being applied, its operator can apply no other meanwhile.
- **Test:** `FailingStoreTest.aRecomputationOutlastsAnOutageOfTheArchive` and `SetbacksTest`. Applying a failed job again has no test of its own.
