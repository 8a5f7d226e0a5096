# A checkpoint's transfer failed on a missing segment, and could do so for ever

- **Found by:** [runs of the storm](../the-cost-of-a-backlog.md#left-to-do), and the logs of the outside check of visits, whose erasures and retention bring a checkpoint every few seconds.
- **How it showed:** The owner logged that a returning node "does not answer: no replica could send" some segment. In those logs 32 of 217 transfers ended so, after a median of 2.8 s and at most 14.
  Four replicas failed two or three times in a row, one of them for 15 s.
- **Cause:** A follower gets the checkpoint, and then fetches the files that it lists. The owner's next checkpoint deletes the copies of unfinished segments, and whatever it has merged or rewritten.
  So a follower that was slower than the checkpoints came never got one, and its shard stayed on two copies.
- **Fix:** If the checkpoint was replaced on the way, the owner says so and sends the newer at once. It begins no other until that transfer has ended, or for 20 s. That keeps the files, and also the log that the follower needs next.
- **Not built:** Both of these would make the first try succeed. I rejected them by reasoning, and measured neither.
  - Keeping the old files open for the transfer. The log is trimmed two checkpoints later, so a slow follower would install one checkpoint after another. An heir would fetch a round of log that the newer checkpoint spares it.
  - Holding checkpoints back from the first try. That would put off the fresh checkpoint which an heir is given, and every rebuild would delay erasures.
- **Wrong guesses:** That the heir's fresh checkpoint was always the one to blame. On three nodes at scale 0.1, a node that had been away for 165 s got all six checkpoints at the first try.
- **Cost:** A first try can still be lost, though the files that it fetched stay. During the second, an erasure or a retention takes up to 20 s longer to reach the disk. A transfer that takes longer than that can still be overtaken, and so can one that begins while a checkpoint is just being captured. It is then tried again in the same way.
- **Test:** `ReplacedCheckpointTest`. With no hold, its follower has no checkpoint after a minute. With no limit to the hold, its other test fails.
