# Several differing copies began an epoch beside a restarted counter
- **Found by:** the audit of seed 7, in CI. The developer of the order stage, a model, traced it from the record.
- **How it showed:** A device's counter restarted just as the cluster came back from a failure. Its last alert had epoch 2, and so another id than in `replay`. A second run showed the same of another device.
- **Cause:** The new count was held for a while, and six copies from the old count came meanwhile, each with another place. `DifferingCopy` kept such a copy out of the search only if it was the only one. Several took part in it, and together they passed for a third count.
- **Fix:** Any number are kept out, if each has a number and a time that have been judged, and no two came in a row. Two that came apart count even if they have been chained.
- **Numbers:** [An experiment](../experiments/audit-timings/) plays the audit's fleets to one engine with random failures, latencies and look-ups. On seed 7 it had 16 wrong devices in 100 timings of the whole fleet, and has none in 100 others, nor in 300 of the devices that restart. The generators of journeys, workdays and erratic trackers have the same wrong trips as before, on 12,000, 1,500 and 3,000 new seeds.
- **Wrong guesses:** That the saved rows and their arrival times would repeat it. It also depends on when waits stood and look-ups were answered.
- **Cost:** None known.
- **Test:** `DifferingCopyTest.norDoSeveral`, which fails without the fix. `soAreTwoThatCameApartAndWereChained` has the pair.
- **A bug in the fix:** It also dropped such a pair under the rules of 0.4.0, so replicas could differ during an upgrade. A tester of the engine, a model, saw that by reading, and the experiment showed it under those rules. The pair now needs the new rules, and that test has a case for each.
