# A recomputation left a visit as it was, though a back-dated revision moved its exit
- **Found by:** `TogetherIT`, in one whole run of two, before the cause was released.
- **How it showed:** A revision was dated 189.5 s and saved at 196 s. The job was applied and named nothing, and one truck's exit stayed at 196 s.
- **Cause:** Retention had cut the track, so the job merged three ways. Another job's period began at 191 s, and from there the control met the revision too. The runs were thus 1.5 s apart, and the control was 5 s from the published exit. `Merge` took that for a run's error, and so took the smaller change to say nothing.
- **Fix:** That allowance does not apply to a job whose period has a back-dated revision. On the failed run's restored backup, the job then changed that one visit, and a second job found nothing.
- **What is left:** The first job also names the 6.5 s as a guess, although it is right. A strict operator has no such merge, so its [three wrong stays](../weakened-tests.md) in an earlier run have another cause.
- **Test:** `ReviewsWithoutThePastTest.aBackDatedRevisionMovesAnExitThoughTheControlHasMetItPartOfTheWay`.
