# Two sound replicas elect nobody

- **Found by:** `ManyNodesIT`, once, on a busy machine.
- **How it showed:** A shard's owner was killed 3 s after one of its followers had restarted. The shard had no owner for the two minutes that the test waits.
- **Cause:** It is not known. Both survivors had logs of one length and the right voters, and neither term rose, so only pre-votes failed. `StallWatch` restarted one replica four times. It never restarted the one on the node that had just started.
- **Still open:** Nothing has been tried. One guess is that each restart of the first replica set the second one's count back, since a majority then fails to answer for a moment.
- **Test:** None shows it on every run.
