# A node that is slow but alive

Subject: Membership and upgrades. Status: current.

## Problem

In 0.3.0, one node with syncs 700 ms slower made the p99 of alerts 5.0 s, and one with links of 2 Mbit/s made it 8.6 s. Such a node still sends heartbeats, so it keeps
its shards, and every sender goes at its pace. The target is 2 s, after the first 10 s.

Each node now looks four times a second whether the entries that it logged half a second ago are saved (`Promptness`). That needs nothing on the path of a position.

## Options

Each was run once: `bench day` at 16,000 to 20,000 positions a second, on three local nodes of a machine that was heavily loaded by other work. Each fault lasted 30 s.
The slow links carried 0.8 to 1 Mbit/s. I did not run the unchanged code beside them. The second run had only the quick compiler, to spare CPU.

| Option | Syncs 700 ms slower | Slow links |
|---|---|---|
| [A planned hand-over](experiments/planned-hand-over-from-a-slow-node.patch), to a node whose report says that nothing of its own is late | Shards went back and forth, and at one time the slow node had five | It gave up one shard of two, after 13 s, and not by this rule |
| Fall silent, if another node has shown that it saves shards' entries on time | All four shards had moved after 4 s. p99 was 2.2 s in the first 10 s, and then 0.2 s. They were back 5 s after the fault | Two shards of four moved, after 8 s. The rest stayed, and the slowest alert took 38 s. After the fault, shards went back and forth for 7 s |
| **The same, with two repairs** (chosen) | All four shards had moved after 8 s. p99 was 5.8 s, 3.3 s and 0.5 s in the three spans of 10 s, of which the first two still held the backlog of the fault before. They were back 5 s after the fault | **The rule never fired.** Three shards left by ordinary elections, after 19 to 29 s |

Promises 1 to 4 held in the second run and the third.

- The first failed because a node that led only the idle catalog group looked prompt. Also, a planned hand-over waits for a round trip of under 250 ms on the log's connection, which a full link never gives.
- In the second, I infer that two shards stayed because a leader fell silent only if it had heard both followers within a second. That is now 5 s, and both must answer a small call.
- Its flapping came from a node that still remembered being slow when its shards came back. Now entries must be late at that very moment, and a node with no shards forgets.

The third run had the three nodes, the senders and the relay on two shared cores, with the quick compiler. Its links were slowed while the cluster was still 7 s behind from its start.
I infer that no other node then counted as prompt. **So the target is still missed for slow links**, and no run shows the final rule helping there.

## When all are slow

Shards must not go round among nodes that are equally slow. The third run went on with these, and no node gave up any group in them:

| Fault | Shards owned |
|---|---|
| Every node's syncs are 700 ms slower for 30 s | 4, 4 and 4 in each sample |
| Every node is stopped for 0.2 to 0.5 s and runs for 0.08 s, over and over for 30 s | 4, 4 and 4 in each sample |
| All are killed and started, and then restarted in turn, far behind their load | 4, 4 and 4 at the end |

`SlowNodeIT` has the slow disk on real nodes.

## A rolling restart

In 0.3.0 a rolling restart gave alerts that awaited a gap a p99 of 17 s. The second run ended with one, by SIGTERM and `/readyz`. In every second but two, the slowest such alert took 4.6 s at most.
Those two had 13.5 and 18.9 s, while their medians stayed at 3.2 s. So waits did not stand for all devices, but two of 223 alerts are nearly enough to set the p99. I did not find what those few waited for, and did not try senders by HTTP.

## Narrow links beside nodes that have time

Three nodes took 4,000 positions a second, and the links of one were cut to 30 kB a second each way. In that one run the rule fired after 5 s, all four shards had left within 12 s, and they were back 15 s after the fault.
A second operator's alerts took 0.2 s at p99 once they had left. So the rule does help with slow links, as long as another node is prompt.
