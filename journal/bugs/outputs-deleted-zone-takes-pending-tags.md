# A deleted zone's exits have the tags of a revision that was never in force

- **Found by:** the tester of the feed, sinks and queries, a model.
- **How it showed:** A sink for `billable` got the enter and not the exit, and the visit was listed under the pending revision's tag.
- **Cause:** `ZoneTags` took the nearest earlier revision with a shape, and a pending one is nearer than the one in force.
- **Fix:** It passes over revisions whose date had not come when the deletion took effect.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `FiltersTest.theExitOfADeletionHasNoTagThatWasOnlyPending`, which fails without the fix. The script then gave both alerts under the tag in force.
