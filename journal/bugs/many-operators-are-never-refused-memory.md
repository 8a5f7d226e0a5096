# Many equal operators were never refused memory

- **Found by:** a model that reviewed 0.6.0, and one that then tested it.
- **How it showed:** 3,000 operators added devices to three nodes of 1 GB. Nobody was refused, and all nodes ran out of heap at twice the budget.
- **Cause:** Only operators were judged, each against four times the spare room, and that room was taken as a thousandth of the budget at least. So one with under 0.4% was never refused. What an engine keeps for each operator, 900 bytes in each slice, and its counts of edits were not counted at all.
- **Fix:** `MemoryRules` refuses everybody's new devices at nine tenths of the budget, and the operators themselves are counted. The same load is now refused at 844,000 devices, with the heaps 58% in use.
- **Wrong guesses:** That the plain total would do. One operator that overdraws the budget would then stop everybody's new devices, so its held positions and its excess are left out.
- **Cost:** Twenty equal operators get nine tenths of the budget for devices, where they got all of it and then lost those devices' positions.
- **Test:** `MemoryRulesTest.equalOperatorsLoseNewDevicesAndNeverKnownOnes` and `operatorsThatAreTooSmallToBeListedCountToo`.
