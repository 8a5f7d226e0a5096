# A post that lay unread on a starved node lost its visits
- **Found by:** a tester, a model, as a lead. The developer who fixed the waits, a model, repeated it.
- **How it showed:** One node of three shared its core with 20 busy loops. Its first post, each truck's only position in a zone, was acknowledged after 8.8 s, and 40 of 40 visits were never logged.
- **Cause:** Our delay was counted from when the event loop had read a request. A cold loop loads classes for its first one, which takes seconds when it is starved. The node's other threads need little CPU and ran on time, so it seemed neither frozen nor silent.
- **Fix:** `LoopWatch` gives each event loop a task ten times a second. The time that the last four waited, which is about what a new connection's request needs, is a delay for every operator, up to 15 s.
- **Wrong guesses:** The check of the key. A key that the node knows is checked on the loop, with no call.
- **Cost:** While a loop takes over 125 ms a turn, every operator's waits are lengthened, once, by about four turns. On cold nodes of one core, the audit's calm p99 was about 50% higher in two single runs, whose builds also differed in other fixes. On cold nodes of one core, the audit's calm p99 was [half as much again](../our-delay.md#runs-on-release-030) in two comparisons. A request that waits for a key that is too new for its node was not counted until `SignInWatch`, which treats it the same way.
- **Test:** `LoopWatchTest`, which tests the new class with a shard's clock of waits. On real nodes the case lost all 40 visits with posts held for 8.8 and 12.5 s, and none after the fix with 8.4, 4.3 and 10.6 s.
