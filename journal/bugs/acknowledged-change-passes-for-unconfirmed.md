# An acknowledged zone or key change passes for the remains of a failover

- **Found by:** a reader of the journal, a model.
- **How it showed:** A and C acknowledge a change, and A dies before it has saved that the change was committed. C's disk goes back, and B and C go on. When A returns, it files the change under `state/unconfirmed/`, or drops it if a checkpoint overrules it. On three real nodes that were killed amid a stream of changes, 2 of 17 acknowledged keys were lost. With the fix, one such run kept all 16 keys and 19 zones.
- **Cause:** A change was acknowledged once two logs had it. A log does not say whether its last entries were committed, so A's disk looked as it does after any failover.
- **Fix:** A change is acknowledged only once most nodes of its group have it in their saved copy of the catalog or of the control tables (`Keepers`). The rescue works from those copies. What is only in a log was therefore never acknowledged. Release 0.4.0 answers both questions, so this also holds during an upgrade.
- **Wrong guesses:** [We had called this undecidable](../overruled-entries.md), as we looked only at what A could know afterwards, and not at when we acknowledge.
- **Cost:** Each such change takes one more round trip and one more sync.
- **Test:** `CatalogTest.anAcknowledgedEditIsInTheSavedCopiesOfMostReplicas` and `NewsInReachTest.aCommittedChangeIsInTheSavedViewsOfMostReplicas`. Both fail without the fix.
