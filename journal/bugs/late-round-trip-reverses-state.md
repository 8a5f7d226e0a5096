# An earlier round trip was judged as the present

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** A van's morning trip was uploaded after its afternoon's. It began an epoch, and ended the open stay at the depot hours before that had begun.
- **Cause:** A round trip begins where the van stands, and that nearness made a step of the clock cheaper than no fault at all.
- **Fix:** `Stragglers` takes a run as late if it spans more time than we have waited for it, and its times fit a hole, or lie before all that a device that is not live has sent.
- **Wrong guesses:** The first rule covered live devices too, and took `JourneyTest` from 19 wrong in 20,000 to 71. It also ignored places, so [a real step of the clock](trip-after-clock-step-taken-for-past.md) was taken for the past.
- **Cost:** A round trip with no `seq` that is uploaded just after its clock was set back is late. Its input is the same as that of an earlier trip.
- **Test:** `EarlierTripTest.anEarlierOneIsLateAndNoNewClock`, three of whose five cases fail without the fix.
