# One rule for our delay

Subject: Waits and overload. Status: current.

This replaces the rules in [cluster-wide-waits.md](cluster-wide-waits.md). What happens when no report comes is in [evidence-for-waits.md](evidence-for-waits.md).

## Problem

Release 0.1.0 had two kinds of sender and six kinds of trouble. Any HTTP save over 0.5 s stopped its operator's waits, so saves that steadily took
550 ms stopped them for ever. And an HTTP gateway that one shard held up could not tell the other shards, whose waits ran on.

On one real node whose `fdatasync` was made to take 550 ms, with one request at a time and a gap in two devices:

| From sending the position after the gap to its alert | 0.1.0 | Now |
|---|---|---|
| A small gap (3 s) | 4.1 s, in a moment between two saves | 4.7 s |
| An outage (60 s) | None in 100 s | 62.2 s |

That was before the last half-second of lead was taken off for senders that we cannot see (below).

## The rule

The clock of waits stands until it trails the present by the delay, and then runs at our rate. The delay is the age of the oldest unsaved row.
The engine already had what this needs (`Delay`), so entries mean what they did, and those of 0.1.0 apply unchanged.

The hard part is what to do when the delay falls.

| Option | Verdict |
|---|---|
| Follow the delay down at once | An HTTP gateway's delay is a sawtooth from 0 to d. Each tooth is counted again, which is the old fault |
| Let the clock jump to catch up, as a watermark does | Wrong for a gateway that has a queue of its own after an outage. It also needs a change to the engine |
| Hold the peak for a minute | Every hiccup then lengthens every wait for a minute, and promise 5 has 2 s to spare |
| Stand for a budget of so many seconds a minute | A 60 s wait is still lengthened in proportion to its length, not to d |
| **Forgive the lag down to 1.5 times the delay, and remember a peak that comes back** | Chosen. A wavering delay stays within the margin. A periodic one is expected for twice its period, and one hiccup is not remembered at all |

Only the last was built. `WaitClockTest` holds it to 2d for saves of 0.6 to 12 s, back to back and spaced out, and waits of 3 s to an hour.

## Who reports

Credit already knows each request that a node has not answered, or has not yet read. So the node reports that, for every way in, and the
word travels between neighbours as trouble did before. Sending it from each node to each owner would need no gossip, and silence would show an
outage by itself, but it is 5,000 messages a second for each of 1,000 nodes.

That made these redundant: the `held up` flag, the empty batches, the guess about a sender that falls silent while others are late, the tracking of
anonymous senders on each shard, and the trouble called for a slow entry or a full disk. Outages remain (no owner, a silent node), since a frozen
node cannot report.

Credit also made a new blind spot: a batch can now lie in a socket for a long time after its age was written. So an Append says when it was sent, and the
node adds whatever is more than the least difference that it has seen between the two clocks. And a caller with a queue of its own can pass its
lateness to the client. The generator does, which is what lets promise 6 hold while it falls ever further behind.

## Wrong guesses

| Guess | What showed it wrong |
|---|---|
| Remembering peaks up to 5 s is enough | Saves of 12 s made a 60 s wait take 96 s. The memory is now bounded by the spacing of the peaks |
| An outage need not count towards the lag | In the simulation, 5 seeds of 100 ended no wait at all in 50 s: the outage was stood for once as it happened, and again as the senders' age |
| Half a second can come off the lead of any steady delay | One seed of 200 then ended a wait 1.1 s early for a sender that had told us its age. It comes off only for senders that do not |
| Positions that aged while we kept them waiting are always live | A storm's gateways send live positions behind their backlog. These lengthened every operator's waits by the storm's length, and live alerts at scale 1 came up to 51 s late. They are backlog until their sender has caught up |
| On a new connection, rows over 30 s old can be taken for backlog | The fault test on three nodes that shared one core, with senders up to 350 s late: promise 6 broke for 3,780 of 1.16M alerts. Those printed were redraws presumed for reporting devices. The sender now carries its kind across connections |
| The `held up` flag protected nothing more | A review pointed at callers that a crash blocks in `send`. The client now counts that time itself, for a minute after a failure (`SourceLag`) |
| A wait's end can be logged once nothing is in flight | With slow commits something always is. The owner now subtracts the time that entries in flight carry |

After the cure for new connections, the fault test held promise 6 on 647,504 alerts, with three nodes of one core each, all frozen for 35 s and one then killed (seed 6505, scale 0.03).
That is milder than the run that broke it, and no sender's window filled. A steady 1.5 times capacity was not run.

## A late sender that stalls

This is release 0.2.0. [k1-late-sender-stalls](bugs/k1-late-sender-stalls.md) has the cure.

Promise 6 can still break under deep overload, as it did in one run of three. The command and seed of the run that broke it for 3,780 alerts were not written down, so these runs rebuild it from its description.
Each had three nodes pinned to one core of its own virtual machine, with heaps of 3 GiB, under `faults --url URLS --seed 6505 --scale 0.03 --duration 180s`. Promises 1 to 4 held in all.

| Build | Fault, 60 s into the load | Slowest alert | Generator's worst lateness | Promise 6 |
|---|---|---|---|---|
| 3a99503, before the cure for new connections | One killed for 15 s | 420 s | 172 s | **Broken for 1,781** of 808,646 |
| aa9c573, with it | The same | 218 s | 4 s | **Broken for 25** of 808,641 |
| aa9c573 | All frozen for 35 s, then one killed for 15 s | 249 s | 37 s | Held on 808,641 |
| aa9c573, with `--seed 6506 --scale 0.05 --duration 150s` | One killed for 15 s | 332 s | 55 s | Held on 1,323,612 |

The first machine was slower (109 s for the zones, against 74 and 69), so the fall from 1,781 to 25 is not all the cure's. To finish in time, nodes were given four cores after about 7 minutes:
in the first run while its last positions drained, and in the third while it was being checked. The second had read everything back by then.
The fourth, which comes nearest to the lost run, had four cores while it loaded zones, and again from 6 minutes into the load.

```text
faults: seed=6505 positions=7762873 alerts=808701 slowest_alert_ms=419839 latest_offer_ms=172031 promises=broken
faults: seed=6505 positions=7762873 alerts=808808 slowest_alert_ms=218111 latest_offer_ms=4447 promises=broken
faults: seed=6505 positions=7762873 alerts=808768 slowest_alert_ms=248831 latest_offer_ms=36607 promises=held
faults: seed=6506 positions=11692452 alerts=1323787 slowest_alert_ms=331775 latest_offer_ms=54783 promises=held
```

The ten alerts printed of the 25 are all of one shard. Nine are a redraw presumed for a reporting device, and one is a gap that was skipped. Their positions' `received_at` shows a batch
saved when it was 14 s old, and the next 23 s later. That was before the kill, and the shard kept its owner.

`Senders` expects more from a late sender for as long as its last batch was old, and for 15 s at most. Then it takes the sender for idle. A node reports only how long a request has waited
at that node, not the age of its rows, so the lag is forgiven and the waits run. Given those times, the real `WaitClock` lets them run for 9.1 s of the 23, whether nodes report 0, 5 or 10 s
([LateSender.java](experiments/LateSender.java)). That ends a gap's 3 s, and is nearly all of a redraw's 10 s. The rest probably ran in the 17 s without a batch just before.
Where the batch lay meanwhile was not traced.

A cure to try: a late sender stays late until it sends a prompt batch or its connections close. It must not let a sender that has gone stop its operator's waits.

## Runs on release 0.3.0

These had three nodes pinned to one core each of one busy machine, and the load on a fourth.

The run of seed 6505 with one kill was made once more, after [slow event loops](bugs/stalled-event-loop-ends-waits.md) were counted. It held promise 6 on 808,747 alerts. It was no deep overload, and with the run in
[k1-late-sender-stalls](bugs/k1-late-sender-stalls.md) it makes two of the three that were wanted.

```text
faults: seed=6505 positions=7762873 alerts=810353 slowest_alert_ms=14463 latest_offer_ms=623 promises=held
```

No audit passed on such nodes, which were cold and had heaps of 1 GiB. None lost a position or had a wrong alert.

| Seed, devices a fleet | Slow loops counted | Calm p99 | Abused p99 | Also broken |
|---|---|---|---|---|
| 8101, 70, with a kill and a pause | Yes | 50.6 s | 36.4 s | The flood had nothing accepted |
| 8101, 70, with no abuse | Yes | 30.0 s | | |
| The same | No | 20.1 s | | |
| 8102, 20 | Yes | 6.4 s | 4.9 s | The flood had none of 7 requests accepted |
| The same | No | 4.3 s | 16.8 s | Nothing. The flood had 1 of 11 accepted |

The builds differ in other fixes too, and each ran once. The calm p99 was about half as much again both times, which may be what counting slow loops costs on [cold nodes](bugs/k11-cold-nodes-are-slow.md).
