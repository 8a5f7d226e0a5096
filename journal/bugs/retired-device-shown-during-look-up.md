# A replay shows a retired device again while it is looked up
- **Found by:** the outside check, in 3 of 69 retirements.
- **How it showed:** Within a second of a replay, `GET /v1/devices/{id}` gave a device with held positions, no zones and no waits, instead of 404.
- **Cause:** A retired device keeps a row while its seeming copies are looked up, and the query took any row for a device. Unit tests answer look-ups within the tick, so they never saw that row. Also, only an answer freed it, so it stayed for good if the wait ended any other way.
- **Fix:** Its ledger marks such a row. The query passes over it during a look-up, and the end of each tick frees those whose waits have ended with nothing new.
- **Not chosen:** Hiding it from a second retirement too. New positions may queue behind the look-up, and retiring must judge them.
- **Cost:** One test for each tick, and one pass over the rows after a restore. The row still counts among its operator's devices until the look-up ends.
- **Test:** `RetirementTest.aReplayThatIsLookedUpBringsNothingBackMeanwhileOrAfter`, which fails without the fix.
