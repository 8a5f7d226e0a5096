# Open: history that is already past a new retention of under 8 hours stays too long

- **Found by:** the testers of the operator's tools and of the clients' record, both models.
- **How it showed:** With an age of 40 s, positions that were 60 s old when it was set were served for 41 s more.
- **Cause:** History goes a segment at a time, by the stamp at which the segment was cut. One that was begun with no retention, or a longer one, may cover any length of time.
- **Fix:** Where a shard has had nothing newer, its old segments go at once. An owner that has run for an hour finishes each segment within an hour, also with no retention, which keeps the promised eighth for any later age of 8 hours or more. **Still open:** with a shorter age, old rows that share a segment with new ones stay up to an hour too long. Those in a segment of 0.2.0 stay until its newest is due. Nothing is lost, and it happens once for each shortening.
- **Tried and failed:** Shorter segments, which bound the excess by their length. An hour of 200 vans that report every 5 s took 3.4 bytes a position in one segment. Cut every 5 minutes it took 3.8, every minute 5.1, and every 10 s 20.5. So every cluster would pay for good, and a shorter age would still be passed.
- **Not tried:** Hiding and thinning the old rows. Rows now have the time at which they were logged, so that needs no new format for them. But a reader's place counts rows within a track, so each thinned row must leave a blank, as an erased one does. Every reader, spool and date of completeness would also need a limit that lies within a segment. That was too wide a change for a release of fixes.
- **Cost:** A checkpoint an hour on a quiet shard, whose tracks are then shorter and pack less well.
- **Test:** `ExpiryTest.aQuietShardsOldHistoryGoesAsSoonAsItIsCut` and `aFirstRetentionKeepsAtMostAnHourTooMuch`, which fail without the fix. `oldHistoryGoesAlsoIfItSharesASegmentWithNew` shows what is open. The script then gave history gone within 2 s of its time.
