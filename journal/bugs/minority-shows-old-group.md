# A minority showed a group's old members

- **Found by:** a model that tested 0.6.0.
- **How it showed:** Two nodes of five were cut off, and answered 200 with members that had since been changed. Another model saw that groups and malformed messages could be read while an erasure was in doubt.
- **Cause:** They read the newest view in reach, which is current only for changes that are spread. Only reads of history checked for a doubt.
- **Fix:** Today's members are read from the control group, also for `group=` on lists. Both reads check for a doubt.
- **Wrong guesses:** None.
- **Cost:** While the control group has no quorum, today's members cannot be read. The feed and sinks do not need them.
- **Test:** `GroupsTest.groupsAndMalformedMessagesCannotBeReadWhileAnErasureIsInDoubt`, `NamedGroupsTest`.
