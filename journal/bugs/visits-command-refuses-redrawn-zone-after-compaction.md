# `visits --zone` fails for a redrawn zone after a compaction

- **Found by:** the tester of everyday use, a model.
- **How it showed:** The command exited 1 with "that zone has no revision 1", although the API listed the visits.
- **Cause:** It tested for the zone by asking for its revision 1.
- **Fix:** It asks for the list of revisions.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `CompactionIT`.
