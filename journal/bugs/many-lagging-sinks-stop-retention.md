# Many sinks that are behind stop a shard's retention

- **Found by:** the tester of the core, a model.
- **How it showed:** With 1,100 operators' sinks paused, nothing expired in the shard.
- **Cause:** One command named them all, and passed the 256 KiB that an owner takes.
- **Fix:** It goes in `Pieces`. So do the answers to look-ups, which could outgrow an entry in the same way.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ManySinksTest.retentionGoesOnHoweverManyOperatorsSinksAreBehind`. In the script all then expired. `OwnersChoresTest.lookUpsAreAnsweredThoughTheirAnswersOutgrowAnEntry` has the look-ups.
