# A recomputation moves an edit's exit in a recording

The tester of visits, a model, found it. A dwell of 540 s that a delete had ended became 4,140 s.

**Cause.** The days between a recording and its upload counted as silence.

**Fix.** `Rerun.pause` plays the real pause between two uploads, with the device's clock as the live engine knew it.

**Test.** `RecomputingAsLiveTest.anEditBetweenTwoUploadsKeepsItsExit`.
