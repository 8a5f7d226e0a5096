# Imported history comes back from an overruled checkpoint as live positions

- **Found by:** the tester of the core, a model.
- **How it showed:** 11 of 20 devices that had only imported history came to exist, with 22 alerts dated last year.
- **Cause:** `DroppedHistory` left imports out of its first page, read them on later pages, and stripped their mark.
- **Fix:** It reads live rows and retirements in one pass and imports in another, and each [keeps its kind](rescue-loses-imported-history.md).
- **Wrong guesses:** None.
- **Cost:** The segments after the fork are read twice.
- **Test:** `RescueTest.importedHistoryAndARetirementComeBackAsWhatTheyWere`, with a checkpoint.
