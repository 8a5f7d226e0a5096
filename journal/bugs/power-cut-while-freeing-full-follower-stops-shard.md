# A power cut while retention frees a full follower sets its replica aside

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** With two of three sound disks back, the shard had no quorum.
- **Cause:** To make room for a later checkpoint, the follower deleted expired segments that its own checkpoint still listed. Its next start took that for damage.
- **Fix:** `EarlyExpiry` first marks on disk through which stamp positions have expired, and a start does without those files.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `EarlyExpiryTest`.
