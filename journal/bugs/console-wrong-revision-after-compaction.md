# After a compaction, the console showed a visit with a later revision's customer
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** A visit of revision 3 was shown with the name and shape of revision 4. A day with no visits gave "that zone has no revision 1".
- **Cause:** The console took a revision's number for its place in the list. It also asked for revision 1 to learn whether a zone had ever existed, in the search as well, and so did the import of a very large zone file. [The earlier fix](visits-command-refuses-redrawn-zone-after-compaction.md) had mended only `waypost visits`.
- **Fix:** Revisions are chosen by number, and a zone is known by its list of revisions.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `CompactedConsoleIT` and `ZoneUploadTest`, which fail without the fix.
