# The platform at full size

Subject: Measurements. Status: a record of runs.

## The question

`platform` was [last run](platform-on-twelve-machines.md) before slices, splits in memory and the faster start. On four cores, three nodes and the generator are already short of CPU at scale 0.01.
That shows what a webhook and an edit cost, but only more machines can tell these:

1. Do twelve cold nodes of 8 cores take 40M new devices, with 30,000 webhooks, and split their shards, at a p99 of 1 s? The nodes alone need 96 cores and 380 GiB.
2. What grows with 30,000 operators on each of 24 or 48 shards, and with 50M zones beside a heap in 32 GiB?
3. How late is the slowest alert when four nodes of twelve are cut off, and when they come back?

Twelve nodes are what the target names. Six generators of 8 cores are the fewest that have carried this load, since each also receives a sixth of the webhooks.

Run 1 showed sinks that never caught up, full collections and slow splits. Run 2 asks the same of the build with their cures.
In run 2 three generators ran out of files, so run 3 asks again.
