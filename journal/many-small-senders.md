# Many small senders

Release 0.3.0 was run from 1,000 processes by a script that needed 110 GiB and did not test promise 5.

## One command

| Option | Outcome |
|---|---|
| `bench` starts 1,000 slices of itself | Each reads and checks its own alerts, so the nodes would also serve 1,000 readers. About 70 MB a slice |
| `bench --gateways 1000` | Chosen. A gateway already is a whole client, with its own name and sockets |

One difference remains. Gateways take turns within 100 ms, while slices of one gateway each all send in the same millisecond.

`--fault` used to leave promise 5 untested. It is now tested outside the fault, which ends when the cluster calls itself healthy, and not after a time that we choose.

## What the first run showed

`bench day --scale 0.01 --gateways 1000 --fault kill` is only 8,000 positions a second, in batches of about one row. Three cold nodes and the generator shared four cores of a machine whose load average was 50 to 250.
The cluster fell behind in its first seconds, before any fault, and then acknowledged next to nothing for 80 s on three busy cores. The senders' patience ran out. It is one run.

Three thread dumps of one node had every running owner either in `Senders.newestNanos` or handing an entry to Ratis. From the code, being late makes more work:

- Once senders are late, up to 512 operators get a clock each, and for each of them every entry scans all 1,000 gateways.
- Each of those operators is named in every entry, which makes the entry many times larger than its rows.
- A sender gives a connection up after 1.25 s of silence, and opens another.

## Ending that collapse

A second run collapsed alike. My guess was that the scan was nearly all of it. A profile gave it 14% of a node, and the whole accounting of delays 24%. Reading senders' frames got 1%.
So the time went on being late, and the node's few turns for clients went largely on sign-ins, closed sockets and layouts.

| Change | What shows its own effect |
|---|---|
| One pass over the gateways serves all operators, and over 256 late gateways hold up everyone, so that entries name nobody | `WaitClock.take` falls from 15.5% of the profile to 2.6%. The two were not measured apart |
| A second attempt to connect may take 3.75 s, as one with TLS always could | A node that takes 2 s to greet was never reached, and now is (`SlowNodeTest`) |
| A node that owes the layout is not asked again | The last row below. A stuck sender asked ten times a second |

| The same load with no fault, one run each | Positions acknowledged a second, in each 10 s of the first minute |
|---|---|
| Before | 167, 1,728, 244, 4,467, 98, 60 |
| With the first two rows | 1,401, 2,638, 6,379, 11,437, 2,792, 16,298 |
| With all | 930, 1,975, 13,820, 15,168, 8,094, 8,046 |

With all, it had caught up after 40 s, and p99 fell from 835 ms to 250 ms over the next minute. The compiler took 38% of a node meanwhile.
The price is that an operator with a sender of its own has its waits lengthened while over 256 gateways are late.

## What remains

A small batch is no cheaper than it was: those 8,000 positions a second still took 2.4 cores after 100 s. Nothing below was tried.

- `WaitClock.look` visits every busy sender and every holdup up to 50 times a second for each shard, which was 7% of a late node.
- A lane keeps 16 batches of one row in flight. A sender whose batches are tiny could space its rounds out, as one with many shards does.
- A sender writes a frame for each shard, and each has its own credit, futures and answer. One frame for each node would share them.
