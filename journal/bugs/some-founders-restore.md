# Founders of which only some have `--restore` may found an empty cluster

- **Found by:** a review of the code, by a model.
- **How it showed:** With `--restore` on one of three founders, the outcome went by their random ids. If that one had the lowest, the others stopped. Otherwise the cluster was empty, and nothing said so.
- **Cause:** The founder with the lowest id went by its own option alone.
- **Fix:** Founders tell one another their backup's id, and wait, saying why, until all have the same one or none.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `DiscoveryTest.noEmptyClusterIsFoundedWithANodeThatIsToRestore`, which fails without the fix.
