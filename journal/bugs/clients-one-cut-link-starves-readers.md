# With one link cut, waiting readers miss some shards' alerts with no sign

- **Found by:** the tester of the clients, a model.
- **How it showed:** After 60 s an event stream and a long poll had 72 of 120 alerts, with no 503.
- **Cause:** A waiting reader is refused only if no shard answers, so that a shard that is down holds up no other.
- **Fix:** `Detours` asks a shard that has stopped answering through another shard's owner as well. Over 32 shards, a round still cannot make such a shard log an entry, and may be refused with a 503.
- **Wrong guesses:** None.
- **Cost:** A new question between nodes. While a shard is down it is asked twice.
- **Test:** `CutLinkTest.aWaitingReaderGetsTheAlertsOfAShardThatOnlyOtherNodesReach`, which fails without the fix. The script then gave 120 of 120 for both.
