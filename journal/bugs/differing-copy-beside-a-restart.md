# A differing copy beside a restart of the counter began a false epoch
- **Found by:** the lead developer, a model, with seed 9 of the audit.
- **How it showed:** A copy with the `seq` and time of an early position, but another place, came just before its device's counter restarted. It was judged, gave two false visits, and put every later alert one epoch too high. Put through `replay` as sent and in order, 7 of the 1,500 restarting devices of the audit's fleets differed.
- **Cause:** Such a copy is held in case counter and clock have both gone back. While it was held it took part in the search for an order, where its number or its place could fit the new count.
- **Fix:** `DifferingCopy` keeps a lone position that is on the beat of a judged count out of that search. It is dropped once the device has gone on without it, or after an outage's wait. None of 3,000 restarting devices differs any more.
- **Wrong guesses:** I first meant to loosen `Strays.repeatsIn`, which would have missed a copy that has the new count's next number.
- **Cost:** None known.
- **Test:** `DifferingCopyTest.norIfItComesBesideTheRestartFromAPlaceOnTheWay`, which fails without the fix.
