# Webhooks' names that would not resolve stalled every node
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** Look-ups of 400 webhook hosts each failed after 10 s. Another operator's webhooks and feed stood still for 9 s at a time.
- **Cause:** A virtual thread keeps its carrier during a look-up, and Java has at most 256 carriers.
- **Fix:** `NameLookUps` moves every look-up of the process to a platform thread, so Kafka's and the peers' are covered too.
- **Wrong guesses:** None.
- **Cost:** A thread for each look-up under way. The limit on open webhook requests bounds them.
- **Test:** `NameLookUpsTest`, which fails if the look-up is made in place.
