# Two nodes serve without acknowledged positions after one of their disks went back

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** A and C acknowledged while B was down, C's logs went back, and B and C started without A. They answered with 10 of 30 positions.
- **Cause:** C took B's consent for proof that its disk was current, although B [could speak](k13-rolled-back-disk-votes.md) only for the time before it stopped.
- **Fix:** A node saves the last generation that each peer confirmed. After a start, `Witnesses` keeps it out of a group's elections while an absent voter heard it for about as long as any peer that has answered, or longer. [The options](../old-and-empty-disks.md) are beside those for an empty disk.
- **The first fix was too weak:** It waited only for a voter that had heard the node for *longer*, so that two nodes could recover from a power cut. That missed a snapshot from a stop of all nodes, one from within two generations of B's stop, and one from when B was frozen. In each, C's disk says that A and B heard it equally long.
- **So was the second:** It still trusted a B that had heard C for longer than A. On a loaded machine, the test's own nodes stopped over three seconds apart, and the two served again. So B's word now counts for A only if B has not restarted since C last told it, and any stop of all nodes needs all three.
- **What is left:** A snapshot from when A was absent and B was frozen or cut off, if B never restarts, and A comes back in between. B and C then have the input of `aNodeThatHasLongBeenDownHoldsUpNoRestart`. Waiting for every absent voter would catch it, but then every restart beside a dead node would need an administrator.
- **Wrong guesses:** That the nodes would have to compare what they remember of A. C's own file says enough, so no message changed.
- **Cost:** See [waiting for an administrator](../waiting-for-an-administrator.md).
- **Test:** In `MembershipTest`: `twoNodesServeNothingLessThanWasAcknowledgedAfterADiskWentBackToAStopOfAll`, `theNodeThatStoppedFirstIsAwaitedTooAfterEachStart`, `aNodeThatRestartsBesideOneThatStayedUpWaitsForTheThird`, `aNodeThatRanOnWithAnAbsentOneWaitsForItOrForAnAdministrator` and `nobodyWaitsForTheWordOfANodeThatHasLostItsDisk`. `ComingBackIT` and `RolledBackIT` give the word on real nodes. The first of these now expects the wait, and a second reader, a model, found it as strict as before in commit a9906142.
