# Where a restart's time goes

Subject: Replication and failover. Status: current.

## Problem

When all nodes are killed and started at scale 1, the slowest alert of 0.6.0 takes 19 s on a fast machine and 49 to 59 s on slow ones. The target is half of that, and the limit is 5 s.
[Earlier work](restarts-and-splits-at-full-load.md) found the cores full, so that only less work, or work on an idle core, can help.

## The phases

[start-time.py](experiments/start-time.py) starts one node on four cores with what each of three owns at scale 1: two shards of 667,000 devices. It has only a third of the zones. These are from one profile, sampled second by second, before any change.

| Seconds | Phase | CPU-seconds of its own | The compilers' | What bounds it |
|---|---|---|---|---|
| 0 to 2.2 | Classes, keys, the identity and the control group | 1.6 | 2.0 | One thread |
| 2.2 to 3.5 | 1.4 GB of zones and index | 2.5 | 0.6 | Clearing fresh pages. It is three times as much at scale 1 |
| 3.5 to 4.9 | Replicas and the server open | 1.0, and 1.5 of a rehearsal | 1.7 | One thread |
| 4.9 to 7.9 | Each round's log is unpacked for the history, and then the save is loaded | 1.0 and 2.2, and 0.7 of the collector | 2.8 | One thread for each shard, and then fresh pages |
| 7.9 to 10.8 | 8 s of log are judged again | 4.3 | 3.4 | The cores |

So compiling is a third of it. The three nodes' elections and hand-overs do not show here. With three nodes at scale 0.06, each shard was with its last owner before that node served.

## What was changed

The times are until the node owns both shards, in runs that took turns on a shared machine, where one build's runs differ by a second or more.

| Change | Gain by itself |
|---|---|
| The zones are read while the node finds its cluster (`CopyLoader`) | It serves after 3.7 to 3.9 s, against 4.1 to 4.9. At most the 1.3 s of that first phase are hidden |
| A save's engine is loaded while its round is unpacked | From serving until both are loaded took 1.8 to 2.5 s, against 1.4 to 3.2 |
| Both | It owns them after 8.4, 9.0 and 9.2 s, against 8.3, 9.5, 9.6, 9.8 and 10.7 |
| [An outage is stood for once](bugs/outage-is-stood-for-twice.md) | See below |
| The zone index is synced every 16 MiB as it is saved | Beside a write of 2 GB, a log's slowest sync took 6 and 7 ms, against 188 and 225. That disk writes 2 GB a second. The index is saved just after a large import, when a new fleet's positions begin |
| [A checkpoint is not sent again while one is installed](bugs/checkpoint-is-resent-while-one-is-installed.md) | Not timed |

## The waits after an outage

[loaded-restart.py](experiments/starts/loaded-restart.py) kills one node of three cores under a quarter of the fleet. Each row is one run, with every alert checked. The outages differ with how much log there was to replay, so compare the last two columns.

| The new owner's lag | Owns both shards | Slowest acknowledgement | Slowest alert that awaited no gap |
|---|---|---|---|
| None, as in 0.6.0 | 10.0 s | 12.5 s | 12.8 s |
| The whole outage | 6.5 s | 8.9 s | 13.3 s |
| **The outage, less the time by which senders are apart** | 18.4 s | 20.7 s | 20.7 s |

The second row was my first fix, and it made things worse. A wait begins from its entry's newest rows, and it then lasts until the clock has got there at its ordinary rate. That node caught up at four times the load, so senders that were a second apart were 4 s apart in their rows.
Standing is quicker, since it ends when the slowest sender has really got there. So the clock now stands for that part again, and for no more. With senders that catch up at r times their rate, a wait is lengthened by their spread over r, where it was the outage over r.

This node catches up too quickly to show much gain. On slow machines the slowest alert had come 12 to 19 s after the slowest acknowledgement.

## What stands in the way

| What | The measurement | What would help |
|---|---|---|
| Compiling, and judging in cold code | 10 and 5 of 29 CPU-seconds, with the cores over 90% busy from second 3 | Machine code that outlives the process, which this JDK lacks |
| Fresh pages for the zones | On one kind of virtual machine, a returning node spent 16 CPU-seconds in the kernel in the 4 s in which it read 20M zones | Mapping the files, and copying them later. A damaged disk could then change what has been checked, and after a loss of power they must be read anyway |
| A shard with no save replays its round | The last row above. That shard was 55 s old and had no checkpoint yet, and there is no save before the first. Nor is there one in a round with very many alerts | A checkpoint in place of a save that cannot be taken. That would bring back the storm's frequent checkpoints |
| The clock of waits never runs faster than ours | An alert that awaits a gap comes the outage and 3 s late, however soon the senders catch up | A clock that jumps for one operator. Entries and exports can only say that one stood |

| Also tried | Owns both shards | Verdict |
|---|---|---|
| An archive of the 11,600 classes, made from a list that a node wrote | 7.7 and 8.8 s, against 9.6 and 10.7 | Not taken. It is 82 MB, takes 9 s to make, and must be made anew for each jar and JDK. The manual's ahead-of-time cache gains as much |
| The same with the classes linked ahead | 8.2 and 9.3 s | No better |
| The quick compiler alone | 10.3 s | No gain |

## A node that returns

In a storm at scale 1 on six nodes of six cores, a node that had been away for 15 s served after 11 s. It had its five checkpoints after 20 s, and owned its two shards after 25 and 32 s. That was before these changes.
Its cores were 75 to 90% busy from second 4 on, a fifth to a quarter of them in the kernel. So letting both heirs catch up at once could gain about 2 s for the last, and would cost the first more. I left that rule.
Its own shards' checkpoints came last of the five. Fetching those first might gain 2 to 4 s, and was not built. **The target of 10 s is still missed.**

## A new fleet

With its zones loaded and rehearsed, that node of three cores had a p99 of 3.3 s in its fleet's first 10 s, of which the generator's own lateness was one, and 0.2 s in the next.
A million devices enter their zones at once. For four seconds the cores were three quarters busy, and a fifth of that was in the kernel. No part was large enough to remove.

## Goodput at ten times the capacity

One node of one core had a quarter of the fleet, and `--overload 1.5,10` with stages of 50 s. It saved 420,000 to 480,000 positions a second at the end of the first stage, and 255,000 to 265,000 at the end of the second.
I stopped the run before its alerts were checked. The core was full throughout, sockets took a twentieth of it, and a second operator's slowest alert took 1.4 s. So credit works, and the loss is in the engine.

| ns a position, roughly | 1.5 times | 10 times |
|---|---|---|
| All that the applying threads do | 1,080 | 2,350 |
| Timers | 70 | 490 |
| Ordering, and positions that cannot take the short way | 230 | 640 |
| Saves, and notes for reviews | Under 40 | 210 |

Senders that offer ten times what is saved fall behind by 0.9 s a second, so their clock of waits runs at a tenth of ours, and 111,000 devices were waiting.
Timers are set by the shard's clock. By the code, each of those devices is then woken about 40 times before its 3 s are over. A queue of timers for each operator's clock would end that, and was not built.
The rest comes from the benchmark's way to overload, which plays the fleet 13 times as fast as life, so that a wait holds eight positions of a device. **The target of 90% is still missed.**
