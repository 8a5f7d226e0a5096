# Noise near an edge still gives some wrong visits and lingers (partly open)
- **Found by:** the yard and jitter tests, by a model.
- **How it showed:** with 2 m of white noise at one position a second, 16% of trucks parked 10 m outside got a false linger, and `YardTest` had been given 1.5 m. A truck that creeps just into a zone in a queue can be missed. A 20 m receiver that claims no accuracy and reports once a minute flaps in 12% of stops on an edge. One truck in 300 that crawls into a narrow bay is billed 73 s too long.
- **Cause:** steps a second apart cannot tell white noise from drift, so the receiver seemed too poor for a tentative exit. The others come of an average that trails a slow truck, and of first steps that look like a good receiver's real moves.
- **Fix:** under rules V3 a device that reports every 2 s or faster may seem twice as poor and still get a tentative exit, which its standstill then decides. False lingers fall to 4.3%, against an aim of 3%. The others are open: [yards.md](../yards.md) has the attempts that failed, and no new one was made.
- **Wrong guesses:** None.
- **Cost:** such a device's linger may wait up to 20 minutes just outside a zone.
- **Test:** `YardTest.baysLingersAndArrivalsAreBilledRight`, with 2 m and 300 runs, fails without the fix. Marked as known bugs: `YardTest.aTruckThatCreepsJustIntoAZoneInAQueueEntersIt`, `soIsEveryOneThatATruckCrawlsInto` and `JitterTest.aPoorReceiverThatReportsSeldomAndClaimsNoAccuracyFlapsNoMoreThanOneThatDoes`.
