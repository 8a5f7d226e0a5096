# A returning replica's old spool gets its operator refused

- **Found by:** a lead from reading the code, by a model.
- **How it showed:** A replica that did not keep up with its shard still listed a spool. Its node refused that operator in the shards that it owned.
- **Cause:** A node adds up the spools of all its replicas. One that has been away shows them as they were at its last checkpoint, until it has fetched all that it missed.
- **Fix:** Only replicas that keep up count.
- **Wrong guesses:** That it could lose data. The refusal is a 429, and an order to drop history is made only by an owner, from its own.
- **Cost:** A shard with no owner does not count towards the limit. A keeper that has caught up on the log counts its old spool until the owner's next checkpoint has arrived, which is offered at once.
- **Test:** `StaleSpoolTest`, which fails without the fix.
