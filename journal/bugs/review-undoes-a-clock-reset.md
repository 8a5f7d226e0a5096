# A review undid the clock reset of a tracker with no `seq`

- **Found by:** a model that tested [the fix for sound clocks](reviews-blame-sound-clocks.md). No release had the bug.
- **How it showed:** A van posted three positions at a time, and its clock was set back by two hours in a yard. The alerts were right. A review then sorted the track by time, and listed the finished stay of 31 s as open. Nothing was named.
- **Cause:** `Contradictions` saw a step only between positions that came one by one at their pace. It took earlier times that came together for a backlog, so the suspicion of a fault was dropped.
- **Fix:** With no `seq`, a position that comes behind the newest bears out a suspicion if the device never again comes within a minute of the newest's delay. At least three positions must have come from that one on, and not all in one burst.
- **Numbers:** Of 6,154 seeded trips with no `seq` and one set-back, 67 had the right zones and exits on 0.6.0 and not before this fix. Now 9 do, of which 7 are named. One trip that was wrong on 0.6.0 and right before this fix is wrong again, and named.
- **Cost:** A sound tracker with no `seq` whose late positions are the last that a review sees can be named again. Failing trips of the gate's 5,000 rose from 3 to 8. Of the tester's 3,883 sound trips with no `seq`, 5 more have wrong visits, all named, and 2 of those were right on 0.6.0. No format changes.
- **What failed:** Taking any lasting lag of 4 s, even of one position, mended no more trips. It failed 14 of the gate's trips and `SoundClocksTest.aSlowBacklogIsNoStepBack`.
- **What is left:** The two unnamed trips were set back during a sleep at least as long as the step, over an uneven link. The causes of the nine were not traced.
- **Test:** `SetBackInBatchesTest`.
