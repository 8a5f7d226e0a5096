# Open: history that is already past a new retention of under 8 hours stays too long

- **Found by:** the testers of the operator's tools and of the clients' record, both models.
- **How it showed:** With an age of 40 s, positions that were 60 s old when it was set were served for 41 s more.
- **Cause:** History goes a segment at a time, by the stamp at which the segment was cut. One that was begun with no retention, or a longer one, may cover any length of time.
- **Fix:** Where a shard has had nothing newer, its old segments go at once. An owner that has run for an hour finishes each segment within an hour, also with no retention, which keeps the promised eighth for any later age of 8 hours or more. **Still open:** with a shorter age, old rows that share a segment with new ones stay up to an hour too long. Those in a segment of 0.2.0 stay until its newest is due. Nothing is lost, and it happens once for each shortening.
- **Wrong guesses:** Hiding or thinning old rows was considered and not built. A segment does not hold the time of arrival of a row that came with its own `received_at`, so either would take new imports of old files. It needs a new format of segments.
- **Cost:** A checkpoint an hour on a quiet shard, whose tracks are then shorter and pack less well.
- **Test:** `ExpiryTest.aQuietShardsOldHistoryGoesAsSoonAsItIsCut` and `aFirstRetentionKeepsAtMostAnHourTooMuch`, which fail without the fix. `oldHistoryGoesAlsoIfItSharesASegmentWithNew` shows what is open. The script then gave history gone within 2 s of its time.
