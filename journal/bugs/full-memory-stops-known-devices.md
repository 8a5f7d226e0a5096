# A full memory stopped the devices that were already known

- **Found by:** a model that tested 0.6.0.
- **How it showed:** Twenty operators grew until they were refused. All then had every position refused, for good, with the heaps half empty.
- **Cause:** New devices and all positions were refused by one figure, at two marks. For twenty operators those lay 0.7% of the budget apart, and the count lags by more. Refusing positions frees no device, so it never ended.
- **Fix:** An engine now tells what positions have added, and how much of that the end of waits would free. Positions are refused only for those two, and held ones always have a tenth of the budget. Remembered outages may overdraw the budget up to three fifths of the heap.
- **Wrong guesses:** That only held positions need a mark. Remembered outages can treble a fleet's size, and two nodes must still be able to take it over.
- **Cost:** A node may hold more than its budget, so it relies on [the live heap](../memory-plan.md) too.
- **Test:** `MemoryRulesTest.equalOperatorsLoseNewDevicesAndNeverKnownOnes` and `aFullFleetThatRemembersAnOutageIsStillHeard`.
