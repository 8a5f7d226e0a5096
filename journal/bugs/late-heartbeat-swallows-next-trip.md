# One late position from a rest made the next trip count as late

- **Found by:** the tester of the record of requests, a model. Release 0.4.0 has it too.
- **How it showed:** A logger with no `seq` uploaded two round trips, then one position from the rest between them, then a third trip. That trip counted as late for 7 of 10 vans, and raised no alert.
- **Cause:** The late position was still held, so the search for [the likeliest way](../the-likeliest-way.md) ran. To that search a rest costs as much as a clock that goes back, and round trips from one depot join up in any order. So a metre of noise chose the order, and `Placement` took the links that the search had found as free.
- **Fix:** `Tangle` does not search if the times alone put the legs end to end, with a rest at one place between some of them. `Placement` also charges a step of the clock for putting a run into a hole, if it came after the front and goes on from there after a rest.
- **Wrong guesses:** The report blamed the strands of `Placement`, but the two runs were never one strand. Our first rule did not ask for a rest or for steps on the beat, and so let two crossed clocks pass for one track. That took the wrong journeys from 18 to 24 of 18,000, and failed two cases of `JourneyTest`.
- **Cost:** None was measured. [A few sets of uploads](overtaken-uploads-still-misjudged.md) are still misjudged, and that file has the numbers.
- **Test:** `NextTripTest`, which fails without the fix.
