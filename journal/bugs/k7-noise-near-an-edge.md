# Noise near an edge gave wrong visits and lingers
- **Found by:** the yard and jitter tests, by a model.
- **How it showed:** trucks parked 10 m outside got a false linger: 16% with 2 m of white noise at one position a second, and 18% with 5 m of drift at 15 or 60 s. Of trucks that crept 8 m into a zone in a queue and waited a minute, 60% were missed. One truck in 300 that crawled into a narrow bay was billed 73 s too long. A 20 m receiver that claims no accuracy and reports once a minute flapped in 12% of stops on an edge.
- **Cause:** steps a second apart cannot tell white noise from drift, so the receiver seemed too poor for a tentative exit. A move of 40 m in one or two steps counted as standing, so the average trailed for minutes, and its distance was learned as drift. An average trails a queue too. A corner, taken for noise among a track's few samples, let a pause on the apron reach into the bays.
- **Fix:** all under rules V3. A device that reports every 2 s or faster may seem twice as poor and still get a tentative exit. A step of 4.5 sigmas that ends far from the average begins a new one. A device that has twice dragged its average is in a queue, and is at its position, but leaves a zone no sooner than its average would. No stop among bays begins from outside them in its first minutes while the error is a guess.
- **Still open:** 2% of those queues are missed. The truck is within three sigmas of the edge for all of its minute, and in some runs its positions are outside. The poor receiver flaps in about 10% of stops. It parks at its third position or so, and an exit among the first five cannot be told from a made-up trip's, which must be believed at once. With 5 m of drift, 3 to 8% of trucks parked 10 m outside still get a false linger.
- **Wrong guesses:** keeping every young stop's place within a sigma of its position still missed 22% of the queues, and doubled an 8 m receiver's flaps. A shorter leash in a queue missed 0.7%, but that receiver flapped in 9% of stops, from 0.6%. Judging a queue by its position, with the error of its average, gave Warsaw 3 to 5 more flaps. A queue's device must also count as arriving, or false lingers at 1 Hz double. A long step before the noise is known billed 1.4% of stops twice at 60 s. The crawl was not dated early for being even, nor for the allowance alone. [yards.md](../yards.md) has earlier attempts.
- **Cost:** the linger of a device that reports every second may wait up to 20 minutes just outside a zone. An exit from a queue has a wider `noise_m`. At 1 Hz, 1 run in 300 of `JitterTest`'s creep has a wrong count, where 0.2.0 had none.
- **Test:** `YardTest.baysLingersAndArrivalsAreBilledRight`, `aShortMoveOutOfTheYardBeginsAnotherStop`, `nearlyEveryOneDoes` and `soIsEveryOneThatATruckCrawlsInto` fail without the fixes. Marked as known bugs: `YardTest.aTruckThatCreepsJustIntoAZoneInAQueueEntersIt`, `aTruckThatParksJustOutsideHasNoLingerAlsoWithFiveMetresOfDrift` and `JitterTest.aPoorReceiverThatReportsSeldomAndClaimsNoAccuracyFlapsNoMoreThanOneThatDoes`.
- **Since:** [trailing-averages.md](../trailing-averages.md) has what release 0.4.0 did about the rest. No test of it is marked as a known bug any more.
