# A gateway that had fallen behind passed for a clock that stepped

- **Found by:** the audit of CI, on a busy machine, with seed 7.
- **How it showed:** A truck with no `seq` had right alerts. After three faults of the cluster a review lengthened one of its visits, removed two and moved a fourth.
- **How it was traced:** The audit's plan for that truck was played to a lone shard under 1,000 seeded timings of outages and requests. 38 ended with wrong visits, and 47 more were named. All that were read had a gateway over 60 s behind.
- **Cause:** Three things met. A gateway that catches up sends a few positions at a time, so the last of one request and the first of the next keep pace by chance. `ArrivalClock` took those for live positions of a clock that was a minute behind, and moved the positions that came next into the outage. `Contradictions` let a lone copy with another place bear that out, and a glitch or a counter's wrap did as well. `ReviewAcrossFaults` then published the result, since it trusts what our own clock has placed.
- **Fix:** `Continuity` finds where a track goes on without a break, once it is sorted by time. A leap leaves a long step, and a set-back crowds the times that it passes twice, so positions with no break between them have one clock. `ArrivalClock` moves no position out of such a part, and neither a change of delay nor a glitch or a restart within one is a contradiction. `LoneCopies` are left out first.
- **Numbers:** Over 150 timings of twelve fleets of 70 trucks, wrong visits fell from 37 trucks to none, and none is named. Failing trips with no `seq` in the gate of sound trips fell from 6 to 4 for each of its two checks. Of 3,000 generated trips with one fault of the clock or the counter, none went from right to wrong.
- **Cost:** A review sorts its track once or twice more. No format changes.
- **What failed:**
  - Tying a backlog to any live position that it joins failed three stories of `TwinsTest`. After a real set-back, a backlog often ends within a minute of a position of the other clock.
  - Calling any one or two copies lone lost seven of those 3,000 trips, in which a second pass overlaps the first by so few.
  - Letting a counter that rises by up to three join two positions hid a set-back of two and a half intervals.
- **Test:** `GatewayBehindTest`.
