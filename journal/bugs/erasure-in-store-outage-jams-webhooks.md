# An erasure during the store's outage jams webhooks

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** A webhook got one live alert 44 times in 45 s, and never the next three.
- **Cause:** Every failed try had the operator's sinks opened anew.
- **Fix:** They are opened anew once, when the alerts have been hidden. A failed erasure no longer ends the shard's loop over the others.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ErasingArchiveTest.sinksAreLeftAloneUntilAnErasureHasOutlastedAnOutage`, which fails without the fix. The script is right.
