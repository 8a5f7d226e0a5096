# A wiped node with no `--join` founds a second cluster

- **Found by:** the tester of the known issues, a model.
- **How it showed:** It started before the others and acknowledged 20 positions, which the first cluster never got.
- **Cause:** An empty folder with no `--join` is a first start, and the two clusters then ignore each other.
- **Still open:** Nothing has been built. A node with a given secret could refuse to found unless it is told to, which breaks command lines that work today. Or a lone node that nobody has configured could give way when an older cluster claims its address, and hand its positions to `Rescue`.
- **Test:** `MembershipTest.aWipedNodeWithNoJoinFoundsNoSecondClusterWhileTheOthersAreDown`, which is expected to fail.
