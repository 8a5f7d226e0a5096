# An erased enter stays in the other half of a split

- **Found by:** the tester of larger clusters, a model.
- **How it showed:** It was in a segment on three nodes, and in a new backup.
- **Cause:** That half has the enter but not the exit, so it could not tell that the visit overlapped the period.
- **Fix:** A shard rewrites every segment that has any alert of an erased device which is not its own. The copy has only its own slots.
- **Wrong guesses:** None.
- **Cost:** More segments from before a split are rewritten, each once.
- **Test:** `PurgeTest.theOtherHalfOfASplitKeepsNoEnterWhoseExitItLacks`, which fails without the fix. The script is right.
