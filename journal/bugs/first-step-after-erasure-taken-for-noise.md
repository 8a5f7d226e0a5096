# The first step after an erasure was taken for noise

- **Found by:** `TogetherIT` in CI. The developer of the visits, a model, traced it by playing that test's itinerary on a lone shard.
- **How it showed:** In CI's run, and in about one simulated run of six, a truck left two zones one position too late, over a minute after its erased period. It took an erasure that came while the truck's later positions were waiting, so that its last believed place was erased.
- **Cause:** The filter then forgets its velocity and keeps its usual interval. Only a missing interval had told it that a track's first step has no step before it. So it took that step of 29 m, against a velocity of zero, for a sample of noise, and the exit margin went from 17 to 47 m for good.
- **Fix:** A track that resumes after an erasure carries a sign, and learns nothing from its first step.
- **Wrong guesses:** A review that lacked the past was suspected, since that had moved exits by one position before. The live engine had decided these.
- **Cost:** None. The sign takes a bit that was free.
- **Test:** `ErasedStepTest`, which fails without the fix.
