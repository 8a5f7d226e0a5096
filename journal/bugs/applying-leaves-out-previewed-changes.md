# Applying a recomputation left out changes that its preview had listed

- **Found by:** the recording checks of 0.5.0, written by a model.
- **How it showed:** 275 of 300 vans that drove off while a job was applied kept their wrong visits. The job said `applied` and named nothing. In a preview, a stay whose exit was the last judged position was named as still going on.
- **Cause:** Three things. `Splice.reaching` refused a joint at the last decided position, and passed over the moments at which both sides were inside. `Publishing` compares true visits from a moment ago with the published ones of now, and dropped what that left unjudged. The job kept its preview's list of such stretches.
- **Fix:** The joint is where the disputed stays have ended, or else the last enter that brought both sides inside. A device whose comparison reaches less far than it did when it was judged is judged again. Each shard notes its `Omissions` with the end of its work, so they outlast a failover, and the applied job shows those.
- **Passed over:** Always stopping at the first moment that both are inside. It mends the race too, but gives an added visit the published end where the true one is known. Keeping the omissions only in the owner's memory loses them if it fails before the last shard has finished. Leaving a job with omissions unfinished, so that a new owner applies it again, would change visits at a restore.
- **Wrong guess:** That new unjudged stretches are the only sign of a comparison that is cut short. A sleeper that wakes meanwhile makes it end at the last position before the sleep, with nothing named.
- **Test:** `ApplyingTest`, `JobTest`.
