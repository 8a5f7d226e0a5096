# An erasure deletes the only copy of what an override gave up

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** One disk was lost, and a second replica was set aside for one bad segment. The override went on from the third, which lacked 9 acknowledged positions. Another operator's erasure then deleted the copy that had them.
- **Cause:** An erasure spared only the copies that the override itself had set aside.
- **Fix:** An override marks every copy of its group that is set aside on the group's nodes. Erasures wait until an administrator has deleted those.
- **Wrong guesses:** That such a copy could be searched for its positions, as a sound one is. A damaged segment could keep that search from ever ending, and erasures with it.
- **Cost:** After an override, old copies that hold nothing of value must be deleted by hand too. Overrides by earlier releases left no marks.
- **Test:** `MembershipTest.anOverrideGoesOnFromCopiesThatWereSetAsideAndStartsNoShardEmptyBesideOne`, whose check of the mark fails without the fix.
