# An override starts a group empty although a node of 0.2.0 holds it
- **Found by:** a tester, a model, as a lead.
- **How it showed:** Two of four nodes survived a power cut, and one of them was not upgraded yet. The control and catalog groups, which it held whole, "had no replica left" and started again empty.
- **Cause:** Release 0.2.0 tells only what a running replica has applied, and nothing of slots. That silence was taken for having nothing. Such a node also deletes a replica that it is told to set aside.
- **Fix:** The override is refused, and names the node to upgrade, if a node of 0.2.0 has a replica of the group and is not its heir, or if no heir is found while one answers. After that node's upgrade, the same cluster went on with both groups.
- **Wrong guesses:** None.
- **Cost:** Such a survivor must be upgraded first, as the changelog already asked.
- **Test:** `SurveyTest.aNodeOfRelease020ThatShowsNothingMayStillHoldTheLastCopy` holds the rule. The bug and the fix were seen on real nodes of both releases.
