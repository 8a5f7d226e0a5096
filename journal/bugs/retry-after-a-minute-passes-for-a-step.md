# A retry that comes over a minute late passes for a step of the clock

This is [fixed](reviews-blame-sound-clocks.md) in 0.7.0. The [recorded run](../recorded-runs-of-visits.md) of seed 9111 showed it after the release's code was final.

- **How it showed:** All nodes were killed, and then two more, so one request was tried for 62 s. Its position was saved at 36 s with no answer, and again at the end. All that was queued came about a second after that answer. A review gave up 60 s of that device for its clock, which was sound, and named them. One enter stayed 3 s late, and one visit kept a wrong `last_inside_at`.
- **Likeliest cause:** The repeat and the next position came at nearly their own pace, 61 s behind. So `ArrivalClock` takes them for live positions of a second clock, and finds a step amid the backlog. The run's own positions give that false fault if the repeat is saved 2 s before the rest. Just when it was saved is not in the record.
- **Not explained:** On a lone shard the review got past that fault, and its visits were right. The real device had also had an erasure, and retention had cut its track.
- **Not tried:** `ArrivalClock` expects each position once, and `SoundStretches` gives it the repeats too. Leaving those out should mend this case. A first copy that comes as late would still mislead it, so a step should also need more than two positions that keep pace.
- **Test:** None. A tidied copy of those arrivals did not give the false fault.
