# An elected keeper handed over only once it had loaded the shard

- **Found by:** a run of `platform`.
- **How it showed:** An owner paused for a second to collect garbage, and its keeper was elected. The owner was back at once, but the shard stood for 2 s while the keeper loaded it.
- **Cause:** A leader that is still catching up asks whether a follower would serve sooner. It asked between two entries, on the thread that loads.
- **Fix:** The replica's watch asks, four times a second. One hand-over is under way at a time.
- **Wrong guesses:** The log said that this keeper had later taken 33 s to catch up. It had not led for that time. The likeliest cause is that the takeover was read twice, and had been replaced in between. It is now read once.
- **Cost:** None.
- **Test:** `RaftGroupTest.anElectedReplicaHandsOverWhileItIsStillLoading`.
