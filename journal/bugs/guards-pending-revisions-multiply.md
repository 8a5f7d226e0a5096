# One small import makes millions of revisions, and the node never starts again
- **Found by:** the tester of the guards and limits, a model.
- **How it showed:** 15,000 pairs of rows for a zone with 15,000 pending revisions stopped all edits, also after a restart.
- **Cause:** Each undated row overrode all pending revisions, and each later-dated one made them again. The quota counted only the rows.
- **Fix:** Record kind 6 (`ScheduleEdit`) makes them again once, and `StagedZones` charges for that. Until every node is upgraded, an edit that could multiply is refused. A logged edit of kind 4 is first counted, and goes by the new rules if it would make over 2^24 extra revisions, so a cluster that is stuck on one starts again.
- **Wrong guesses:** None.
- **Cost:** A new kind of record. If a node of 0.2.0 did finish such an edit, which takes over 7 GB and minutes, this release numbers its revisions differently: export its zones and import them into a new cluster.
- **Test:** `RepeatedImportTest.pendingRevisionsAreMadeAgainOnceAndCharged` and `anEditOfRelease020KeepsItsResultUnlessNoNodeCouldApplyIt`; `CatalogTest.whileRelease020MayRunItsRulesAreLoggedAndMultiplyingEditsRefused`. The script is right afterwards.
