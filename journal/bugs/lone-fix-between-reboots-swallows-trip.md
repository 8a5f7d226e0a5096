# A lone position between two reboots made a later trip count as late

- **Found by:** the tester of the record of requests, a model. Release 0.4.0 has it too.
- **How it showed:** A tracker whose `seq` restarts at each boot woke, sent one position and slept again. A later trip counted as late and raised no alert, although all came in order.
- **Cause:** One position proves no restart, so it stayed held. With more than one restart among the legs, `Tangle` searched for another order, and [noise chose among the round trips](late-heartbeat-swallows-next-trip.md).
- **Fix:** The same as for that bug. It mends two of the report's three vans.
- **What was left:** The third van sends its lone position 50 s after a trip, and wakes 200 m from there. Neither counts as a rest, so the search still runs, and puts the next trip before an earlier count that began where the trip ends.
- **Tried:** Letting a rest end an ordinary step away did not mend that van, and took the wrong journeys from 18 to 21 of 18,000. Letting a shorter pause count as a rest is untried.
- **Second fix:** `SoundClock` orders uploads by their times before any search, which mends the third van.
- **Cost:** None was measured. The lone position itself may still go unjudged.
- **Test:** `NextTripTest`, which fails without the fix.
