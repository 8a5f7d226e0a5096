# A recomputation brings an erased visit back

A tester of the fixes to erasure, a model, found it. A van was retired, and the end of its last visit erased. A recomputation then listed the start of that visit again.

**Cause.** The retirement was repeated at the last position that was left, so the stay seemed to end before the erased period.

**Fix.** A stay that a retirement or a later edit ends between the last position and the hole counts only if the record has it.

**Test.** `RecomputingAsLiveTest.anErasedVisitOfARetiredDeviceDoesNotComeBack`.

So a backdated zone gets no visit there either, even if nothing had been erased between.
