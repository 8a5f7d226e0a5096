# An erasure took a visit that a correction had moved out of its period

- **Found by:** the developer of the visits, a model, with `TogetherIT`'s itineraries on a lone shard.
- **How it showed:** A visit ended at second 91, and late positions corrected that to 82. An erasure of the seconds 85 to 93 then removed it. It came back only if the device happened to have another review.
- **Cause:** A visit goes if any of its versions overlaps the period, since its alerts and that version hold erased times and places. Nothing put the right visit back.
- **Fix:** The entry that announces such a removal also asks for a review of that visit's time, which adds it under a new `episode`. Visits that are added beside an erasure get other episodes than before it, since the removed one may have been added too.
- **Wrong guesses:** It first showed as a visit that was listed twice, because the simulation did not announce removals.
- **Cost:** One review for such an erasure, and the visit has no alerts afterwards. If the device has over 2,000 erased visits, that review may come before they are all hidden, and then only a recomputation brings the visit back.
- **Test:** `ErasureNotesTest.aVisitThatACorrectionHadTakenOutOfThePeriodComesBack` and `underANewEpisodeAlsoIfAReviewHadFoundIt`, which fail without the fix.

One kind stayed open for a release. In 1 of 59 simulated runs with other itineraries, the late positions came just before the erasure, and the review that followed did not add the visit. It lacked the device's past, found the visit in its control run too, and so let the record stand without it. [Such a visit is now taken from the run](erasure-changes-later-filtered-visits.md), as `ErasureTwinTest.aVisitThatWasCorrectedOutOfThePeriodComesBack` shows.
