# `healthy` is true when stopping one node stops all positions

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** With two nodes, and with one of three disks nearly full.
- **Cause:** `Survey` asked only for as many replicas as there are nodes, and never looked at disks.
- **Fix:** Two nodes are never `healthy`, and can still be `settled`. A shard waits for a replica whose disk is full, and `problems` names the disk. A node alone stays `healthy`: it has no other node that a script could be waiting to stop.
- **Wrong guesses:** None.
- **Cost:** A script that waits for `healthy` on two nodes must wait for `settled`.
- **Test:** `SurveyTest.twoNodesAreSettledButNotHealthy` and `aFullDiskIsNamedAndIsNotHealthy`, which fail without the fix. The script is right afterwards.
