# Open: a lone node cuts its zones off at a damaged record

- **Found by:** the tester of the operator's tools, a model, by reading. A developer, a model, showed it on a real node.
- **How it showed:** One bit of the fourth of 20 zones was flipped while the node was stopped. At its start it cut `zones.journal` there, and its shards then waited for the missing versions for good.
- **Cause:** A start takes the first bad record for a torn end, and counts on other nodes for the rest. The catalog's log has those edits only until its next checkpoint.
- **Fix:** None was tried. Refusing to start would also stop a node after a plain power cut, which can leave sound records behind a torn one. Keeping the cut part would save those bytes, but the node still could not serve, since later records build on the damaged one. The remedy is to restore a backup.
- **Test:** `JournalTest.damageToOneRecordDestroysNoLaterOnes`, which is expected to fail.
