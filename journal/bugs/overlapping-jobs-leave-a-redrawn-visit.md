# A recomputation left visits as they were, though a back-dated revision changed them
- **Found by:** `TogetherIT`, twice, before the cause was released. `HaulageTest` plays the same kind of run on a lone shard in a few seconds, and showed it in 1 of its first 40 seeds.
- **How it showed:** The job was applied and named nothing. One truck's exit stayed at 196 s for a revision that was dated 189.5 s. In another run a strict operator kept two stays of 2 and 5 s, and one ended at 251 s in place of 246.5 s.
- **Cause:** A job compared its run with one control, which lacks the overtaken positions and the foresight. That mixes two kinds of news, and goes wrong in three ways.

| Case | What the job concluded |
|---|---|
| The control waits at a gap that the live engine had filled in time, and the edit comes meanwhile. So it meets the revision as the full run does | That the revision makes no difference. This is the strict operator's case |
| The same, for part of the way | That a change of 1.5 s says nothing beside an error of 5 s |
| A review had corrected the visit for late positions, so it was nearer to the full run than to the control | That the record already had the change |

- **Fix:** A third run has every live position and no foresight or import (`ReviewedRun`). What differs from that is the job's own news. It is made for tracks that need a merge, and otherwise only if the control has held a change back, so most jobs cost no more.
- **Wrong guesses:** The second case was first blamed on another job's period, which no control knows of. `Merge.heedEveryChange` cured it and named a right visit as a guess. Fifty strict seeds of `HaulageTest` did not show the first case, which was found by reading the runs of a seed that was not strict. The strict run's files are gone, so it is known only to have had the same signs.
- **Test:** `ApplyingTest.aStayIsRemovedThoughItsControlWouldStillHaveWaitedAtTheEdit` and seed 1 of `HaulageTest`, which fail without the fix.
