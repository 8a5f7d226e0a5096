# Two nodes serve without acknowledged positions after one of their disks went back

- **Found by:** the tester of recorded runs, a model.
- **How it showed:** A and C acknowledged while B was down, C's logs went back, and B and C started without A. They answered with 10 of 30 positions.
- **Cause:** Only a peer that remembers a later generation [can tell](k13-rolled-back-disk-votes.md).
- **Still open:** One fix is left, and it has not been built. If all voters present have restarted, and one remembers a later generation of the absent node than the other does, they could wait for that node or for an administrator. By reasoning, it would catch only a snapshot that was taken while B was down. It would also stop two sound nodes after a shutdown of one node at a time.
- **Test:** `MembershipTest.twoNodesServeNothingLessThanWasAcknowledgedAfterOneOfTheirDisksWentBack`, which is expected to fail.
