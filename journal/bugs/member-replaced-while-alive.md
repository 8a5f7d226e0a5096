# A member is removed because a new node took its former address

- **Found by:** a review of the code, by a model.
- **How it showed:** A member that came back at another address was drained, and exited.
- **Cause:** `Admission` marked it as leaving for good. Also, `Heartbeats` stopped trying the join addresses once one neighbour answered.
- **Fix:** A new table records who leaves only for that reason. Such a member takes its former state back when it turns up, unless it is barred or an administrator has since spoken. The join addresses are tried while any neighbour is silent, which has no test of its own.
- **Wrong guesses:** None.
- **Cost:** A new control table, which 0.2.0 ignores.
- **Test:** `MembershipTest.aMemberWhoseAddressANewNodeTookStaysOnceItTurnsUp`, which fails without the fix.
