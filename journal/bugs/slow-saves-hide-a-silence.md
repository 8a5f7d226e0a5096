# Slow saves hid a silence

- **Found by:** a model that checked recorded runs of 0.6.0, and then made one node's syncs 0.6 s slower.
- **How it showed:** Ten trailers were silent for 19 s with a limit of 10, and none raised `silent`.
- **Cause:** The engine took any stands of an operator's clock that added up to a second for an outage, and gave the device its interval and 10 s more. It gave that from the moment at which the alert was due, however long ago the stand was.
- **Fix:** The owner tells the two apart, in `VainTries`, and logs an outage as it already logged a refusal. An outage is an unbroken stop of 2 s, or a delay that is still growing beyond 5 s. Under rules 7 the engine guesses no more, and the reprieve counts from the outage's end.
- **Not chosen:** A higher threshold for the sum, which a limit of an hour would still reach. Logging an outage as refused backlog, which exports would have carried, but which also starts every wait for a backlog and every edit's grace again.
- **Cost:** One more entry in each shard at an outage's end. An export does not say which stands were outages, so `replay` takes each of 2 s or more for one.
- **Tests:** `VigilTest.butNotAfterSlowSavesHoweverTheyAddUp`, which replaces a test that pinned the bug, and `WaitClockTest.norWhileSavesAreSlowUnlessTheyHang`.
