# Open: a feed that is timed by its polls hides speeding of under a third

- **Found by:** a model, while it wrote the tests of a nearby fix.
- **How it showed:** A bus with a fix every 30 s, polled every 20 s, drove 10 km at 17 m/s under a limit of 13.9, and raised no `speeding`.
- **Cause:** Its steps come as a repeat, one that counts as three quarters of its speed, and one that counts in full. So no two in a row are too fast. [Each bound is right by itself](../speeds-and-steps-that-mislead.md), but the whole way shows more.
- **Not tried:** Measuring also from the first report of an earlier repeat, where one poll's error is a small share of the time. By arithmetic, n rounds of three polls prove (2n+1)/(2n+2) of the speed, so it takes four minutes with no stop to prove 90%. Judging the slow step again by the share of the next needs no such wait, but with a fix every 35 s it makes 12 m/s seem 14.
- **Test:** `SpeedingTest.aPolledBusThatIsAFifthTooFastIsCaught`.
