# A replica that has just been restored mends a straggler that the others do not

- **Found by:** a developer, a model, while tracing seeds 421, 424 and 1408 of `CompactionSimulationTest`.
- **How it showed:** An exit had another `unobserved_s` after a compaction. An engine that was restored before every tick also got another digest than one that ran on, for 4 of 61 seeds with job zones. On a cluster, a sound replica would then be set aside.
- **Cause:** `Twin.mayPresumeBy` looked up the device's job zones as of the catalog version that its last straggler had left in the twin's world. That version is in no snapshot, so it was 0 after a restore or a compaction.
- **Fix:** It goes by the version of the step that it asks about.
- **Wrong guesses:** That the compaction dropped a stale `Retrace`, which the other engine kept. Renewing those sooner changed nothing.
- **Cost:** None. Entries under the rules of 0.4.0 are judged as before.
- **Test:** `RestoredReplicaTest`, which fails without the fix.
