# A lost object cannot be given up once it is a spool

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** The bucket lost an object of alerts that a sink awaited, and it then passed its age. The administrator's `.lost` did nothing. The sink got no later alert, and another operator's erasure never came into force.
- **Cause:** `Archiving` left spools out of [the lost objects](lost-object-holds-up-erasures.md), and the spool could not be thinned either.
- **Fix:** A spool can be given up like any other object. Its hole is a spool for the same operators, and is never thinned, so a reader still hears of the loss.
- **Wrong guesses:** None.
- **Cost:** An empty object stays until the sink has passed it.
- **Test:** `ArchivingTest.aLostObjectCanBeGivenUpAlsoOnceItIsASpool`, which fails without the fix. In the script, the erasure then ended and the webhook got all 20 new alerts.
