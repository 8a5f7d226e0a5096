# Applying cuts the visit of a device that was retired since

The tester of visits, a model, found it. An empty preview, applied after the truck had left and been retired, cut its visit short.

**Cause.** The track ended at the job's start, and a device that was gone was taken never to have been live.

**Fix.** Applying reads the live rows and events up to that moment. Only a track that ends in imported rows is ended with no event.

**Test.** `RecomputingAsLiveTest.aDeviceThatWasRetiredSinceThePreviewKeepsItsVisit`.
