# Reviews blamed sound clocks for the way their positions came

- **Found by:** a model that tested 0.6.0, with seeded trips of sound trackers on poor links, and two runs on a real node.
- **How it showed:** A backlog that came at nearly its own pace, or [a retry after an outage](retry-after-a-minute-passes-for-a-step.md), made a review give up and name the clock. Twelve trucks of twelve kept wrong visits.
- **Cause:** `ClockFaults` and `ArrivalClock` infer a fault from arrivals alone. Two rows that came about as far apart as they were taken counted as a second clock.
- **Fix:** What those two find is now only a suspicion. It stands where `Contradictions` has something in the same stretch: a counter that does not rise with the times, two places at one time, a step too far to drive, positions timed before the first that nothing vouches for, or live positions at another distance from our clock. A row of positions is live only if its delay stays level from end to end.
- **Numbers:** With [the fix for positions with no time](untimed-positions-keep-their-arrival.md), on seeds 1 to 9,000 of the sound trips, wrong visits fell from 67 trips to 6. In four of those six the live engine had begun a false epoch. Trips that a review named fell from 87 to 5.
- **Cost:** One more pass over the track, and only if something is suspected. No format changes.
- **What failed:**
  - Looking for no fault at all in a track that agrees with itself failed 19 tests. A clock that steps forward, or back into a sleep, agrees with itself, and only our clock shows it.
  - Asking for three live positions failed two stories of `TwinsTest`, where a review comes after the second. Taking any two cost seven sound trips, so two must follow each other and keep their pace to a second.
  - A reboot that sets the clock back looks like a backlog from before the first position, and so does one wrong time. Seven cases failed until those stayed suspect.
- **What is left:** With no `seq`, two late positions in a row that keep their pace to a second, after which the device is not heard on time again, are just what a clock gives that is set back into a sleep. That stretch is named (seed 1,240).
- **Test:** `SoundClocksTest.aSlowBacklogIsNoStepBack` and `aRetryAfterAnOutageIsNoSecondClock`.
