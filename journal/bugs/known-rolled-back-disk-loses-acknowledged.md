# Two nodes serve without acknowledged positions after one of their disks went back

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** A and C acknowledged while B was down, C's logs went back, and B and C started without A. They answered with 10 of 30 positions.
- **Cause:** C took B's consent for proof that its disk was current, although B [could speak](k13-rolled-back-disk-votes.md) only for the time before it stopped.
- **Fix:** A node saves the last generation that each peer confirmed. After a start, `Witnesses` keeps it out of a group's elections while an absent voter heard it for longer than any peer that has answered. [The options](../old-and-empty-disks.md) are beside those for an empty disk.
- **Still open:** A snapshot from a stop of all nodes, or from within two generations of B's stop. B and C then have the same bytes as after a power cut, from which two nodes must recover. The tester of disk faults, a model, also lost 100 of 150 positions with a snapshot of a stopped C, while B was frozen and never restarted. B could consult its neighbours again after each pause of its own. That has not been built: on a starved cluster it might turn one failure into a wait for an administrator, and a B that was cut off sees the same as if A had died.
- **Wrong guesses:** That the nodes would have to compare what they remember of A. C's own file says enough, so no message changed.
- **Cost:** If nodes stop more than two or three seconds apart and one of the last two stays down, its groups wait for it or for `cluster override`, although no disk went back. The script's control is such a case.
- **Test:** `MembershipTest.aNodeThatRanOnWithAnAbsentOneWaitsForItOrForAnAdministrator` and `nobodyWaitsForTheWordOfANodeThatHasLostItsDisk`. What is open is in `twoNodesServeNothingLessThanWasAcknowledgedAfterADiskWentBackToAStopOfAll`, which is expected to fail.
