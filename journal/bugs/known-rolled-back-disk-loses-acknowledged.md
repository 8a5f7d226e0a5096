# Two nodes serve without acknowledged positions after one of their disks went back

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** A and C acknowledged while B was down, C's logs went back, and B and C started without A. They answered with 10 of 30 positions.
- **Cause:** C took B's consent for proof that its disk was current, although B [could speak](k13-rolled-back-disk-votes.md) only for the time before it stopped.
- **Fix:** A node saves which peers have heard it. After a start, `Witnesses` keeps it out of a group's elections while any such voter is absent. [The options](../old-and-empty-disks.md) are beside those for an empty disk.
- **The first fix was too weak:** It waited only for a voter that had heard the node for *longer*, so that two nodes could recover from a power cut. That missed a snapshot from a stop of all nodes, one from within two generations of B's stop, and one from when B was frozen. In each, C's disk says that A and B heard it equally long.
- **So was the second:** It still trusted a B that had heard C for longer than A. On a loaded machine, the test's own nodes stopped over three seconds apart, and the two served again. So B's word then counted for A only if B had not restarted since C last told it.
- **And the third:** A B that has stayed up may have been frozen or cut off while A came back. B and C then see the same as in a plain restart, so [no node speaks for another](../waiting-for-an-administrator.md#a-restart-beside-a-dead-node) any more. `aNodeThatHasLongBeenDownIsAwaitedTooSinceItMayHaveBeenBackUnseen` builds both situations.
- **Wrong guesses:** That the nodes would have to compare what they remember of A. C's own file says enough, so no message changed.
- **Cost:** See [waiting for an administrator](../waiting-for-an-administrator.md).
- **Test:** In `MembershipTest`: `twoNodesServeNothingLessThanWasAcknowledgedAfterADiskWentBackToAStopOfAll`, `theNodeThatStoppedFirstIsAwaitedTooAfterEachStart`, `aNodeThatRestartsBesideOneThatStayedUpWaitsForTheThird`, `aNodeThatRanOnWithAnAbsentOneWaitsForItOrForAnAdministrator` and `nobodyWaitsForTheWordOfANodeThatHasLostItsDisk`. `ComingBackIT` and `RolledBackIT` give the word on real nodes. The first of these now expects the wait, and a second reader, a model, found it as strict as before in commit a9906142.
