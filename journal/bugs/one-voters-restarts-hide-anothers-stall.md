# A shard elects nobody for two minutes, and only the sound voter is restarted

- **Found by:** a developer, a model, in a run of CI on a machine with a load of 200.
- **How it showed:** In `ManyNodesIT`, a voter came back and caught up, and four seconds later its leader was killed. The two that were left had equal logs, and elected nobody until the test gave up. `StallWatch` restarted one of them four times, and never the one that had come back.
- **Cause:** Why that replica neither stood nor voted is not known, and the code of elections is that of 0.4.0. It looks like [an earlier stall](k23-no-leader-or-no-end-of-hand-over.md). By reading, the watch could not reach it: each restart of its fellow took the majority away for a moment, which set its count back to nothing.
- **Fix:** A look with no majority takes one from the count, and no longer all. That should bound the stall, and does not explain it. The stall itself has not been reproduced.
- **Wrong guesses:** Lack of CPU was the first guess, but the same two nodes elected owners of other shards meanwhile.
- **Cost:** A voter whose majority comes and goes can be restarted where it was not before.
- **Test:** `StallCountTest`.
