# History in whole seconds blocks recomputing

The tester of plain use, a model, found it. An export that overlapped a live day left a device unjudged, or made most of a stay unobserved.

**Cause.** A copy was known only by the same millisecond, and rows with no counter among counted ones passed for a fault.

**Fix.** `ImportedRows` knows rounded copies. Faults are sought in live and imported rows separately, and `Numbering` gives the merged track one counter.

**Test.** `RecomputingAsLiveTest.norIsAnExportOfLivePositionsInWholeSeconds`.

At first a time on a whole minute matched a parked van's position of 59.6 s before, which lost the one fix that live had missed.
