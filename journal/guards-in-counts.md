# Guards for the hot path that count, and do not time

Subject: Tests. Status: current.

The hot path is about to be rebuilt, and no test would have noticed a position that cost twice the garbage or bytes. A limit in time fails on a busy machine, so these guards count.

## Bytes for a position

`CostsIT` sends 1.6M positions of `day` to three real nodes with eight shards, one batch at a time. It reads only the JVMs' own counters and two metrics, so that it needs no change when the code inside does.
Bytes sent and logged were steady from the first run: 26.6 to 27.6, and 29.0. Bytes allocated were not.

| Way of counting | Bytes allocated for a position |
|---|---|
| All that the nodes allocated meanwhile | 1,388, of which a third was what idle nodes allocate anyway: 10 to 19 MB a second among the three |
| Less that idle rate, measured afterwards | 1,128 and 1,559, and 1,438 on 0.5.0 |
| **The same, with no position lost, delayed or repeated** | 396 and 404 |

I first took 1,559 for a regression. But a gap is waited for in real time, so a faster run holds more positions behind it. The test now numbers each device's positions afresh, and so says nothing of what a wait costs.
One shard would have been simpler, but three nodes split it into eight by themselves. No checkpoint falls in the run, so the bytes that copy one are not counted, and nor are replies.

## Entries at a takeover

`TakeoverCostTest` has one shard on three nodes in one JVM, since a node's metrics do not tell its shards apart. After 700 entries of 5,000 positions, the standby replayed none, and a cold node 154.
A round is 200 entries. The limit is two rounds and not one, because the last checkpoint may not have reached the followers when the owner stops.

## Production settings

Every process test had the optimising compiler off. The job `production` runs eight faults with the launcher's own settings and the command's own scale. It held, in 337 s and 1,264 s of CPU.
