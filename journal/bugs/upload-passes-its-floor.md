# The short way for uploads passed a floor

Seeds 1029 and 1211 of `SimulationTest` gave other alerts when the same rows were cut into other batches. Running one seed on each of sixteen commits at once named the [short way for uploads](../uploads.md), and a log of each
arrival with that way on and off showed where they parted.

A held run had brought a `floor`, and the backlog then came down towards it, newest first. On the whole way, the position that reaches the floor ends the wait. The short way refused a position with a floor of its own, but did
not look at those of the held runs, and so went on waiting until the batch ended. Now it leaves any line that has a floor to the whole way.

The fault outlived one full run of CI. That run had `-Dmaven.test.failure.ignore=true` in `MAVEN_OPTS`, to list all failures at once. The manual's example of 500 seeds inherited it, and so exited with 0.
