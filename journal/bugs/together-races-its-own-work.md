# `TogetherIT` raced its own work

- **Found by:** CI, on a loaded machine. It said only that some law was broken.
- **How it showed:** With two runs on six cores, or one on four, three of three failed. The itinerary was then played on a lone shard with a simulated clock, slow requests and stalls, where a run takes half a minute and can be repeated. That gave the very same wrong visits.
- **Causes:** CI's own failure was [a real bug](first-step-after-erasure-taken-for-noise.md). Four more were in the test, which asserted what is not promised.

| What the test assumed | What happens when faults hold its sender up | What it does now |
|---|---|---|
| A truck is retired at once | Its retirement comes over 10 s after a revision's date, so the silent truck is rightly reclassified first. That broke the comparison of visits in 5 of 16 simulated runs | A stay may end at such a date, if the retirement was confirmed 10 s after it or later. All else is compared as before |
| Nothing is presumed of most punctual trucks | They fall silent, and five of seven were left out of the comparison of alerts | Only the pairs of truck and zone with a presumed alert are left out, which compares more. Over half of all alerts must remain |
| Reviews and recomputations end before a retention of 200 s reaches them | The store fails for as long as a node takes to restart, which was 57 s. A recomputation was refused | The retention grew by as much as the work was behind. It is [fixed again](../weakened-tests.md#the-nine-of-050), since a review no longer leaves out the oldest minute |
| A recomputation ends within two minutes | It needs the archive and every shard, and faults took most of that time | The two minutes leave out the time that faults last |

- **Wrong guesses:** A fixed, longer retention would have left nothing to drop or compact among the faults. Parking retired trucks away from all zones would have left no stay for a retirement to end.
- **Cost:** None to the product. The test now also checks the order of an erased truck's alerts.
