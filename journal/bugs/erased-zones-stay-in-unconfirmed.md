# An erased operator's zones stay among a node's lost changes

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** The catalog's leader died with edits under way, and wrote them to `state/unconfirmed/` on its return. The operator's erasure was later `done`, with those zones still there as GeoJSON.
- **Cause:** The erasure knew only of the catalog and its copies.
- **Fix:** An operator's erasure waits until a node has seen to its lost changes. It then deletes the unconfirmed files, and takes that operator's zones out of `state/not-restored/`. Reading showed a worse case of the same kind: a node that returned after a disk was rolled back made the erased operator's lost zones, keys and sinks again. An erasure waits for every node, so it is still open then, and those are now left out.
- **Wrong guesses:** That all lost changes of such an operator could be left out. They may be the lost erasure's own deletions and revocations. A zone that was saved after the order is a new operator's, and is made again too.
- **Cost:** Other operators' unconfirmed changes go too. None of those was acknowledged. If a new operator takes the name before the erasure is done, its lost keys and sinks, and its zones in `state/not-restored/`, count as the old one's.
- **Test:** `NotRestoredTest`. `CatalogTest.aLostZoneOfAnOperatorThatHasSinceBeenErasedIsNeitherMadeNorKept` and `LostRowsTest.aKeyOfAnOperatorThatHasSinceBeenErasedDoesNotComeBack` fail without the fix. The script then found the zones in no file.
