# A cluster once had not settled five minutes after an overload

- **Found by:** a developer, a model, in a run of CI with a load of 185.
- **How it showed:** In the manual's example of `bench --overload`, 4,020 devices still counted as waiting five minutes after the last position. That cluster had saved 17,000 positions a second.
- **Cause:** Most likely a batch that was never answered. That is an inference, since the logs were deleted. About 1,400 devices wait when this load ends. 4,020 would fit waits that had stood still since the run's first stall, as they do for up to 15 minutes if one batch is never answered. Reviews hardly fit, since a whole starved run had only 340.
- **Fix:** Two ways to lose an answer are closed. One is [a leader that steps down](reply-lost-as-leader-steps-down.md), whose client moves on, so the load ends as it did here. The other is that an owner that failed while it made an entry left that entry's batches unanswered, and now refuses them. That was found by reading, and has no test. A `bench` that does not settle now lists the waits of a sample of devices, and shows whether one of them runs down.
- **Wrong guesses:** A late change to the engine, but the builds before and after it behaved alike. Then lack of CPU, which the trials below do not bear out.
- **Cost:** The seeded tests of `record` and `engine-legacy`, which ran beside the example, were cut to four threads.
- **Test:** `RaftGroupTest.anEntryThatIsAppliedAsItsLeaderStepsDownIsAnswered` for the lost answer, and `SettlingTest` for the message.

| Trial | Outcome |
|---|---|
| The example on two cores, with CI's options for Java | Settled in about 70 s |
| The same, with the three nodes on one core beside two busy loops once the load had ended | Settled in about 120 s |
| The same, beside four busy loops of higher priority, which left it 3,800 positions a second | Settled in about 110 s. At most 2,644 devices waited |
| About 170 s of load, in which some node was frozen for up to 3 s every few seconds | Waits ran on between the freezes |
| 206 requests to hand a shard over or restart it, under 71,000 batches | Every batch was answered |
| The example on two cores beside six busy loops | Settled in about 70 s. At most 2,998 devices waited |
| A build that loses one answer on each node | All waits stood, with 2,537 devices waiting and no review due, until it was stopped five minutes later. Its owner stayed, so the client went on waiting too |

If it happens again, the metrics tell the two apart. `credit_held_bytes` above 0 with no load shows an unanswered batch, `engine_held` shows waits that stand, and `visits_reviews_due` shows reviews.
