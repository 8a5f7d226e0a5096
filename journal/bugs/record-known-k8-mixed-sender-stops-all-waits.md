# A gateway that mixed operators and fell behind stopped everyone's waits
- **Found by:** the developers of release 0.2.0, models, in the audit; then on real processes by the tester of the clients' record, a model.
- **How it showed:** A third operator's wait of 3 s did not end in 45 s.
- **Cause:** A sender of two operators was filed under everyone.
- **Fix:** An owner keeps the operators that each gateway has carried, and nodes report a gateway's delay under its id. An HTTP request of up to 64 operators is reported by their names.
- **Wrong guesses:** None.
- **Cost:** A look-up for each row of a mixed batch. While a gateway is late, each entry names its operators, up to 96 KiB; beyond that it counts for everyone. Two large gateways that are late at once share the longer delay. Nodes tell gateways apart once every member runs this release.
- **Test:** `WaitClockTest.aGatewayHoldsUpOnlyTheOperatorsThatItCarries`, `BodiesTest.aRequestThatMixesOperatorsHoldsUpOnlyThose`. The script is right.
