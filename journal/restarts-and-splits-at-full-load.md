# Restarts, returns and splits at the full load

Subject: Replication and failover. Status: current.

## The question for a cluster

Scale 1 needs 24 cores and 100 GiB, and a smaller fleet replays less and fits the caches. On machines of 4 cores, with two generators of 8:
where do the seconds go when all three nodes are killed, and when one returns? And how late is the slowest alert while a fourth node joins and five shards split, which has never been run at this load?
