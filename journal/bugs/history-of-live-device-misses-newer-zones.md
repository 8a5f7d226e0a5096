# A live device's history misses newer zones

The tester of plain use, a model, found it. A van that had gone live before its zones were imported got no visit from its history.

**Cause.** No row could meet a version that a later one had not met.

**Fix.** History meets the zones of its import. Where the live rows after it met older ones, a second engine takes over, and `Seam` joins the stays.

**Test.** `RecomputingAsLiveTest.historyMeetsTheZonesOfItsImportAndLivePositionsKeepTheirs`.

Raising the live rows to the import's version would have been simpler, but it would remove their visits to a zone that was deleted in between.
