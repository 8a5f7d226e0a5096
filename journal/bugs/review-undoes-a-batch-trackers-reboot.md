# A review undid the reboot of a tracker that sends batches

- **Found by:** a model that tested the fixes of order and reviews. Release 0.6.0 has it too.
- **How it showed:** A van posted three positions at a time, and rebooted in a yard with a new count and a clock that was two hours early. The alerts were right. A review then listed the finished stay as open, and nothing was named. A recomputation did the same.
- **Cause:** A review first judges a stretch in which the engine doubted the clock as if that were sound, and overrules the engine unless it finds a fault itself. It sees a live clock's step only where positions come singly. So the part after the reboot passed for an earlier backlog.
- **Fix:** The engine's doubt stands until the track refutes it. It is refuted if the earlier clock shows again, if the track goes on with no hole from the step to the newest position, or if the positions came shuffled. The engine's doubts are kept for two days, so a recomputation asks a second engine about such a step.
- **Numbers:** Of 3,000 generated trips with one fault of the clock or the counter, 601 had right alerts and wrong visits. Now 28 have, and none that was right is wrong. The gate of sound trips is unchanged.
- **Cost:** A sound tracker for which the engine has begun a false epoch keeps it, and is named, if its late positions came in order, have a hole and are the last that it sent. That was one of 4,000 generated trips on very poor links. A recomputation sorts each track once more. No format changes.
- **What failed:** Letting any contradiction in the stretch uphold the doubt, and any lasting lag, mended no more trips. It failed three stories of `TroubledTripsTest` and `TwinsTest`, whose trackers are sound.
- **What is left:** Four of those 28 were read. In three, one short batch after the step was the last that the tracker sent, and the engine itself took it for an earlier backlog. Only a further batch tells the two apart.
- **Test:** `SetBackInBatchesTest.aStayOutlastsARebootWithAnEarlierTime`. `oneShortBatchAfterARebootAddsNoVisit` is marked as a known bug.
