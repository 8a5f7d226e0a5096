# Open: `zone_bytes` never falls, so steady editing ends in refused edits
- **Found by:** the authors of the catalog, models.
- **How it showed:** By arithmetic: the default 4 GiB holds about 25M ordinary revisions.
- **Cause:** The quota counts what an operator has added to the journal, and the journal keeps every revision.
- **Fix:** None. This was worked through on paper, and no code was tried. Every revision is promised to be kept, alerts name old ones, and later records name them by their place, so the bytes cannot be freed without a new journal format and a retention for revisions. Counting only live bytes would let one key fill every node's disk, which stops all operators' positions, and forgiving replaced revisions after a month would only make that slower. An administrator can raise the limit.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `RepeatedImportTest.replacedRevisionsStopCountingAgainstTheQuota`, which is expected to fail.
