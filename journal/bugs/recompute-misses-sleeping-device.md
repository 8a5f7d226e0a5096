# A recomputation misses a sleeping device

The tester of visits, a model, found it. A trailer that slept through a weekend was left out of its recomputation, and not counted.

**Cause.** Only devices with a position near the period were gathered.

**Fix.** `Rejudging` gives every other known device further passes, until it has the positions on both sides of its sleep.

**Test.** `RecomputingAsLiveTest.aDeviceThatSleptThroughThePeriodIsJudged`.

One device that has been silent for over 30 days makes its shard read all older segments of the operator, up to twice.
