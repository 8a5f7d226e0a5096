# A clock set back in a batch dropped positions

The tester of the order fixes, a model, found this regression of [an earlier fix](known-differing-copy-without-seq.md). With no `seq`, the first two positions of a new clock ended a batch, and the zone that they crossed got no alerts.

They passed for strays, so no search saw that they went on from the front, and they were dropped before the next batch came. Such positions are now looked up.

`BriefClockTest.theFirstPositionsOfANewClockAreKeptUntilTheNextBatch` fails without the fix.
