# Large groups kept new nodes out

- **Found by:** a model that tested 0.6.0.
- **How it showed:** With 800,000 members in all groups, a new node exited, and so did two founders of a restore.
- **Cause:** The control tables travelled as one message. Its JSON string may have 20M characters, and a message 64 MiB. The news for a node that is far behind, and the order of an override, had the second bound too.
- **Fix:** Wherever a `Delta` is sent, one of over 2 MiB only names an offer, and its reader fetches the rows in pieces. A node fetches one at a time, however many of its threads hear of it. That begins with version 7, since 0.6.0 would ignore an offer.
- **Wrong guesses:** None.
- **Cost:** Each row of news is encoded twice, up to 2 MiB. Every node still holds all members in memory, and the control group's checkpoint is still written whole.
- **Test:** `LargeTablesTest`.
