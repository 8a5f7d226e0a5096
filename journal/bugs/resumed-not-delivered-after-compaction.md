# A sink with a tag misses the `resumed` that follows a compaction

- **Found by:** the tester of the core, a model.
- **How it showed:** A trailer fell silent in a zone that was then renamed. After a compaction and a restart, the sink never got the `resumed`.
- **Cause:** The alert named a revision that had been dropped, and that was taken for one with no tags.
- **Fix:** A compaction leaves the dropped states with each open silence, and its `resumed` carries them. Otherwise the oldest revision that is kept stands for a dropped one. See `../tags-of-alerts.md`.
- **Wrong guesses:** The second rule alone passes the script. It is wrong for a zone that was retagged or deleted, so the first was added.
- **Cost:** An open silence takes up to 32 KiB more, which is counted.
- **Test:** `DroppedZonesTest` and `ZoneTagsTest`. The script then got the `resumed`.
