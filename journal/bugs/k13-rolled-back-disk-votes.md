# A node whose disk was rolled back votes with an old log (partly open)

- **Found by:** a developer, a model.
- **How it showed:** On a loaded machine `ComingBackIT` started the rolled-back node just before the one that remembered it. The two elected owners before a heartbeat told, and ten acknowledged rounds were lost.
- **Cause:** Neighbours were asked once, at the start, and silence passed for consent.
- **Fix:** No vote passes between a node and a former neighbour until that one has answered a heartbeat without objection.
- **Still open:** A and C acknowledge an entry while B is down, C's whole disk goes back, and B and C start without A. Every byte on those two disks is then the same as if the entry had never been sent, and in that case they must serve. No rule can tell the two apart without A, or a counter that outlives the disk. Waiting for A would end the promise that two of three replicas are enough. A rollback to within the last generation that B saved is the same case.
- **Wrong guesses:** None.
- **Cost:** After a start, a node's first election waits for one heartbeat's answer.
- **Test:** `MembershipTest.noVoteIsCastWithANeighbourBeforeItHasSaidWhatItRemembers`, which fails without the fix. `ComingBackIT` starts the rolled-back node first. `MembershipTest.aDiskThatWentBackWhileOnlyAStoppedNodeKnewLosesNothing` is expected to fail.
