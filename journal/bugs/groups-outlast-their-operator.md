# Groups blocked an operator's erasure, or outlasted it

- **Found by:** a model that tested 0.6.0.
- **How it showed:** An operator with 300 groups could not be erased, and its keys went on working. After another's erasure was done, its groups' members were still in plain text on every node.
- **Cause:** All pages were deleted in one change, which outgrew a log entry. Nothing trimmed the control group's log, or rewrote the mirror's file.
- **Fix:** The keys go in the first change, and the groups in as many as it takes. The erasure waits for `TableErasure`, which trims that log and rewrites that file. Set-aside copies of the control group, and lost rows, are swept too.
- **Wrong guesses:** None.
- **Cost:** An operator's erasure takes two checkpoints of the control tables, and some seconds more.
- **Test:** `GroupsTest.anOperatorWithManyGroupsIsErasedAndItsMembersLeaveTheFiles`.
