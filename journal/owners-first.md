# Owners get the cores

Subject: Replication and failover. Status: current.

## Problem

In 0.5.0 a node's return did more harm than its death. Two nodes carried `day` at scale 1, and once the third was back all three fell minutes behind.
Its return made both survivors load and replay four standbys each, while they still owned six shards. It loaded eight engines itself with cold code, and under overload it was given no shard for 120 s.

## The question for a cluster

Scale 1 needs 24 cores and 100 GiB, and a smaller fleet has a shorter replay and fits the caches. On three machines of 4 cores and two generators of 8:
how late is the slowest alert through a kill, a freeze, a restart of all nodes and a new fleet's first minute, before and after each change, and where does the time go?
