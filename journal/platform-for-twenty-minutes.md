# The platform for twenty minutes

Subject: Measurements. Status: a record of runs.

## The questions

1. Does `platform` hold at scale 1 for 20 minutes, from a cold start and through the loss of a rack, with every alert checked? [Two tries](platform-at-full-size.md) each lost one of six generators.
2. What holds up its slowest alerts?
3. What does a position of `day` cost in minutes 10 to 13, on three nodes of 4 cores, against seconds 60 to 150?

The first two need the twelve machines that the target names. Six generators were too few, so twelve smaller ones share the load.
The third needs 24 cores and 100 GiB that nothing else uses for a quarter of an hour, so it gets three nodes and three generators.

4. Is the highest rate for each node at 24 nodes of 4 cores, one of them at half speed, at least 80% of that at 6? Only separate machines can tell, since the tail comes from their differences. It repeats [the earlier method](platform-on-twelve-machines.md#6-nodes-against-24), with ten generators.
5. Does `platform` do better once [nodes no longer leak memory](bugs/direct-reads-leak-memory.md), and on machines that really have their 8 cores?
6. Does [a thaw](thaws-and-lost-racks.md) now delay no alert by over 3 s at the full load of `day`? It needs the machines of question 3 for ten minutes.
7. If the full size misses its target, does half of it meet it on the same twelve machines? Its shards need no split, and its heaps have room. Six generators carry that.
