# A starved node kept its shards for as long as others split
- **Found by:** a developer of release 0.7.0, a model, in a run of `platform` at scale 1. Release 0.6.0 has it too.
- **How it showed:** One host took 3 to 4 of its node's 8 cores throughout. That node's commits took 150 to 260 ms, against 40 elsewhere. It kept both its shards for 330 s, and owned one or two until the run ended.
- **Cause:** Its load of 91% said little, since loads are not compared while any node is overloaded, which it often was itself. Nor were they compared, or owners evened out, while any shard split. The round of splits lasted for over ten minutes.
- **Fix:** Nodes report the share of their wanted time that the host has stolen. That is no work of their own, so it counts at any time, for a node whose cores are nearly full. Slow nodes are relieved beside splits and moves.
- **Not chosen:** Comparing loads during splits. A node that marked its heap beside a split was as busy for 40 s, with nothing stolen.
- **A mistake on the way:** The figure at first stayed for ten minutes, as others do. In the next run a node that was starved for 40 s gave up five shards, and then idled beside full ones. It now goes back after 48 s with nothing unusual stolen.
- **Cost:** Each bout of stealing hands a few shards over twice.
- **Test:** `PlannerTest.aMachineThatItsHostStarvesGivesItsShardsUpAmidSplitsAndAnOverload`.
