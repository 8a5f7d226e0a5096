# A busy catalog runs out of numbers

- **Found by:** a reader of the journal, a model.
- **How it showed:** By calculation only. At 2,000 edits a second, it is full after 12 days.
- **Cause:** A generation numbers its revisions in 31 bits, and only a retention [ends one](../catalog-compaction.md).
- **Still open:** Nothing has been tried. It is a refusal that names its limit, and loses nothing. Both [ways to lift it](../catalog-compaction.md#estimates-for-the-target) change how every node stores the catalog, which is too much for a release of fixes.
- **Test:** `CatalogCapacityTest.aMonthOfTwoThousandEditsASecondFits`, which is expected to fail.
