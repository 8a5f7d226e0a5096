# History that is sent again keeps the old zones

The tester of plain use, a model, found it. History that was sent before the zones, and again after them, gave no visits.

**Cause.** Only the first copy of a row counted.

**Fix.** The last copy counts.

**Test.** `RecomputingAsLiveTest.historyThatIsImportedAgainMeetsTheNewZones`.

History that is sent again after an undated delete no longer meets that zone. The manual says so.
