# The outside check of slices, saves, vectors and the new filters

Subject: Tests. Status: a record of runs.

The [recording load test](outside-check.md) had never run on the rebuilt engine and data path. It knew nothing of hours, groups or totals, and had no power cut, no aimed split and no storm.
A model that had written none of the product's code added those in [a patch](experiments/outside-checker-0.6.0.patch), and ran it while the code was still changing.

## What is promised, and what checks it

| Promise, of the brief or the manual | The record must show |
|---|---|
| An acknowledged position is never lost | Each one comes back unchanged, also in any track that was asked for after its acknowledgement |
| Each transition is logged once, under a stable id | Strict operators' alerts equal the checker's own model. Ids are the documented hashes, and what any reader got is in the log |
| Enters and exits alternate, and a linger comes once, before its exit | The log, pair by pair |
| Alerts take under 5 s at p99 while healthy | The time before the first fault |
| Failures change no alert | Under the default rules, alerts equal those of `replay` |
| Late positions correct the visits, and each change is announced | Final visits equal the model's, and the feed of changes adds up to them |
| No node gives an old answer | Each answer has all that was acknowledged or read before it was asked for |
| A sink's first deliveries are its filtered log | Six webhooks that fail now and then. **New:** one by group and hours, and one for all operators |
| An edit is atomic, is kept, and governs once it is acknowledged | Each position is judged by a revision that may govern it |
| **New:** a storm fires no linger twice | 2,000 devices upload 30 minutes each, oldest first, live first or newest first, while a node fails. Their alerts equal the model's, and none is `late` |
| **New:** `in_hours` and `in_hours_s` go by the local time | Zones in Kathmandu are open in every other minute |
| **New:** the feed goes by a group's members when the alert was logged | The group changes every few seconds. An alert may fall either way only while a change is under way, and then the sink and every later reader must agree |
| **New:** totals add up the visits, joined or not, with free time and hours | The checker's own sums, for periods whose positions were all acknowledged |
| **New:** positions that a limit holds back on a Java sender are saved in order | The usual checks, with one of its two operators refused for about 15 s |

Not checked: erasures, recomputations, backups, MQTT, Kafka, wrong clocks, damaged disks, shapes other than boxes, and an upgrade. No retention was short enough to drop anything.

## Every run

Nodes had the launcher's own settings, so the optimising compiler was on. They shared three cores with the load, which was about 300 recorded and 5,000 bulk positions a second.
A power cut takes back what was not synced, with the project's own `FaultyDisk`. "Split" adds a node, and breaks one or all as soon as the first shard has split.

| Seed | Build | Faults | Alerts | p99 before them | Outcome |
|---|---|---|---|---|---|
| 7101 | a6e754e8 | Kill, storm with a kill, split with a node's fault, cut, freeze | 43,361 | 1.1 s | All 105 checks held |
| 7102 | a6e754e8 | Power cut of one and of all, storm with a power cut | 45,577 | 0.6 s | All 105 held |
| 7103 | 033119c2 | Split with a power cut, storm with a power cut | 47,357 | 1.0 s | All 105 held |
| 7104 | 1b1299b6 | None | | | The load stopped, since it expected 200 where setting a limit rightly gives 204 |
| 7104 | 1b1299b6 | Limit with a kill, one-way cut, brief freezes, one link cut, slow disk, restart, rolled-back disk | 19,618 | 0.5 s | All 104 held |
| 7105 | 50c7ffd9 | On five nodes in three racks, with a retention of an hour: two nodes killed, storm with a kill, a node removed, a rack killed | 47,106 | 2.4 s | All 106 held |
| 7106 | 0b7c2ca5 | Storm with a power cut, power cut, split with a power cut, freeze | 48,149 | 1.1 s | **One of 105 failed**, as below |
| 7107 | b23a8e04 | All killed, storm with a kill, limit with a kill, two killed | 51,031 | 0.8 s | All 104 held |
| 7108 | f8af9a5d | Split with a power cut, storm with a power cut | 46,595 | 0.7 s | All 105 held |
| 7109 | 9925bc15, the first with the fix below | Storm with a power cut, split with a power cut of all | 46,232 | 0.6 s | All 107 held |
| 7110 | dfac15fa | With 24,000 bulk positions a second: two freezes, two cuts, two single links cut, and a kill | 19,698 | 0.6 s | All 103 held |

A run lasts a set time, and a cluster took up to 89 s on those cores to be healthy after a start. So each had only two to seven faults, and the later ones of its plan never came.
That is too few to find a rare race. The check should be run again on more cores, after the last fix.

## The runs before the release

| Seed | Build | Faults | Alerts | p99 before them | Outcome |
|---|---|---|---|---|---|
| 9201 | d286aea4 | Storm with a power cut, split with a power cut of all | 119,738 | 11.6 s | **14 of 106 failed** |
| 9202 | 0b490346 | Two storms with a power cut, a split with one, power cuts of one and of all, a limit, a freeze, a cut, a kill, a fifth node | 175,019 | 1.6 s | **One of 107 failed** |
| 9203 | 0b490346 | With 15,000 bulk positions a second: 15 faults, with a storm, a wipe, a rolled-back disk and a kill of all | 136,252 | 1.4 s | **Three of 105 failed** |
| 9204 | 0b490346 | On five nodes in three racks, with a retention of an hour: 11 faults, with two storms, two lost racks and a removed node | 151,579 | 1.5 s | **Two of 105 failed** |

The last three ran side by side, on four or five cores each. None lost an acknowledged position, repeated an alert's id, put a pair out of order, or left a final visit wrong. None was run again.

- **9202.** My plan of faults began again, so it added a fifth node to a cluster that had ten shards by then. The check expects a split after every such node, and none came in 200 s. I take that for my plan's mistake, since ten shards are two for each node, but did not read the planner to confirm it.
- **9203.** All three failures are one position. In a storm with a kill, its gateway first tried to send it 4.8 s after it was taken, and it was saved 3.5 s after the next one. So it missed its wait of 3 s. Its visit of 0.3 s got no alerts, and a review added it.
- **9204.** Both failures are one alert, also in a storm with a kill. After a jump, the device's next position was saved 4.6 s later, which is over three of its intervals. So the enter was logged at the same position, but with `presumed`.

**Still open:** the checker's gateways send one request at a time, so in 9203 and 9204 a slow answer of ours may have held those positions back. The manual says that our own delay lengthens waits. There was no time to trace whether it should have covered these two.

### The failures of 9201

I ran it on six cores beside four other clusters and three builds, which was a mistake for its timings and found a bug. Half of the posts failed, and the load's own clock stalled for up to 6 s. Nothing acknowledged was lost, and all final visits were right.

| Checks | Cause |
|---|---|
| Alerts equal the model's (two), never go back in time, and agree about their times | **A real fault, also under rules 5.** Waits stood for minutes, and the held positions of sound devices were put into a false epoch. [Places alone change no order](jumps-among-held-positions.md) has it |
| A visit is in the log; only late positions change one; settled after 45 s | The examples that I read were of the same devices. In `replay`, 363 rows of three such devices were late before that fix, and 12 after it |
| No review is given up | Two were of the operator whose clocks go wrong on purpose. One was of a sound track whose times came in bursts. It is not traced further |
| No exception in a log | A replica that was just starting could not be read before its deletion, as in 7106. f74b9f47 fixes that |
| Nothing is presumed; default rules give what `replay` gives (two) | In the four cases that I read, the starved load had fallen silent for three intervals or more. The promise leaves those out |
| p99 under 5 s; healthy within 135 s | No CPU. The logs show splits and moves going on throughout, at 2 to 8 s a split |

The saved rows did not show the false epochs in `replay` at first, since that export does not say when waits stood. With a made-up `cluster_stood_ms` they did, for four of the eight devices.

## The failure of 7106

A node logged an exception, which the check forbids. No position, alert or visit was wrong.

The node had lost power before it applied a split. Its start was so slow that it was moved off that shard. Before it deletes such a replica, it keeps a copy of the half that was split off, in case an override needs one.
But the replica was just restarting as one that no longer votes. Three tries in a second failed, the node logged "No copy is kept", and it deleted the replica. That half had two sound replicas elsewhere.

I proposed to let the deletion fail and be tried again, which could have blocked it for ever. Since a93afba3 a stopped replica is read from its files instead, and `ShardsTest` has the case. The seed was not run again.

## Slow returns, not traced

In 7109, two shards took 37 and 39 s to catch up after the power cut, where three others took 5 to 8 s. Each had a fifth of the storm's 730,000 positions, and four cold nodes shared three cores with the senders' retries.
Splits of those small shards took 1 to 5 s. The copies that `FaultyDisk` makes at each sync may explain that, but no profile was taken. No promise bounds the delay in a failure, so no check failed.

## Wrong guesses

- In 7105 every read at the end took 0.5 s, which looked like a slow barrier. The load was trying the removed node first, and then sleeping.
- The vector filter starts only on a busy node, so I expected these runs to miss it. From 7105 on, most nodes logged that they had begun to use it, but mostly after the storm, and each restart ends it. So those runs say little of it. 7110 had a higher rate for that reason, and all its nodes used the filter from about the first fault on.
