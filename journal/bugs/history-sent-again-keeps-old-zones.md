# History that is sent again keeps the old zones

The tester of plain use, a model, found it. History that was sent before the zones, and again after them, gave no visits.

**Cause.** Only the first copy of a row counted.

**Fix.** A later copy counts, unless an undated edit in between has changed a zone that existed at the first.

**Test.** `RecomputingAsLiveTest.historyThatIsImportedAgainMeetsTheNewZones`.

At first the last copy always counted. A second reader, a model, pointed out that a nightly import would then remove the visits to a zone that had been deleted since.
