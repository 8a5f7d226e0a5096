# A second checker, written from the documentation

Subject: Tests. Status: current.

**Problem.** The engine, `replay` and `check` come from one reading of the contract. Comparing a cluster with `replay` shows
that failures change nothing, but not that either is right. [audit/](../audit/README.md) was written from the contract, the
manual and the OpenAPI file, in another language, without sight of the product's source.

## What it found

No run lost an acknowledged position, repeated an alert or broke alternation. The faults were at the edges.

| Fault | Found by |
|---|---|
| A long poll said `caught_up` as soon as one shard had news. Mostly it was 1 to 20 ms behind, and once 6.3 s, on a node just thawed | Holding each page against what any other reader had seen before the request began: 5 of the first two runs' polls |
| HTTP leaked the binary protocol's 421 when a shard had no owner for 5 s, and plain clients take that as final | Freezing two nodes |
| A strict device was never "moving", so an edit during its outage presumed an exit and lost the real one. The first fix still missed steps under 20 m | The exact model, on a fleet whose zones are edited as it drives. The comparison with `replay` leaves out presumed devices, and saw nothing |
| A frozen node that held a request ran down other shards' waits: 48 of 60 visits were lost | By hand |
| With five nodes and two down for 65 s, gateways were held up by the shards with no quorum, and the other shards' waits ran out: 3 of 204 devices differed | `--nodes 5 --faults blackout`. Three nodes hide it, since all shards stop together |
| One time a month ahead fired a linger. With a later restart, or with no `seq`, a wild time made the device deaf | By hand; now stories |
| A redraw undone within a second broke a parked device's episode, but only if the sweep got there first | By hand; now a story |

Seed 25 with `--nodes 5` missed promise 5, with a p99 of 5.9 s, and 3.3 s if the cluster has settled first. Its load began while a new five-node cluster was still splitting shards, so the 3 s
wait of devices heard for the first time was followed by the 3 s that waits stand still after a change of owner. Three-node runs gave 3.2 to 3.7 s,
which is that first wait; the median was 0.08 s. A planned change of owner [now costs 0.4 s](cluster-wide-waits.md), and that seed gives 3.3 s.

With `--rest always` and the heavier audit, five new nodes miss it again: 8.2, 5.7, 7.7 and 5.1 s for seeds 705, 707, 712 and 714, with a load of 20 to 100 on
32 cores. One run with `--rest auto` gave 5.0 s. The load begins as cold JVMs split their shards. HTTP batches then take up to 1.5 s, and a batch over 0.5 s stops
the waits of anonymous senders, as does each split and hand-over. So the first wait of 3 s takes 5 on most shards, and up to 9 on one or two. My first guess was
the busy machine alone, but seeds 712 and 714 give 3.2 s once the cluster has settled. No alert was wrong, and the check was left as it is.

About 60 scripted trips found more than the fault runs did. A seeded fleet repeats its author's idea of a device.

## Where the checker was wrong

| First version | Why it changed |
|---|---|
| An edit was judged at the last place alone | The contract gives no alert when the next position is inside again |
| `unobserved_s` was 0 across a counter's restart, and exact to the millisecond | The manual was silent. It now says that the step counts, to a tenth of a second, and the model demands just that |
| A story wanted a visit from a restart's backlog sent after newer positions | A restart needs times newer than any seen, so the contract calls those stale. It was dropped |
| Patience ran on the wall clock | Three outages of 65 s used it up while the cluster's waits rightly stood still |
| Patience ran while a fault left the cluster answering | Seed 31 failed: 460 s of faults in a row held a 60 s wait still, as they must. The other 18 such waits ended within 57 s of the last fault. Waiting to settle now counts only between faults |
| Then 240 s of patience, outside faults | Too lenient. Faults follow each other within 2 s, so a wait could overrun by three minutes unnoticed. A slow request also counted for only 7 s. The limit is now 80 s, a 60 s wait and the longest standstill after a fault, and every second counts |
| No node stayed away for over 10 s while the others had a quorum | A cluster that never failed over would have passed. `long_kill` and `long_pause` demand service without the node |
| An alert's `decided_seq` was taken to lie in the alert's epoch | Across a restart it does not, so a few alerts in a thousand seemed minutes late. Seed 707's p99 fell from 6.7 to 5.7 s |
| Backlog stories that a fault delayed were not judged | Too lenient: a delay of ours must not run a wait down. They are judged now |

## After resting followers

Resting followers, the new archive and the short way for small uploads each added a way to be wrong that the fleets could not show.

| Risk | Check | Result |
|---|---|---|
| The archive codes each field as a change, and the fleets send five fields that change smoothly | The ledger: ten fields that leap to their extremes or go missing | No difference |
| A follower that takes over judges again what only the dead owner had judged. The fleets' alerts do not depend on our clock, so they would match anyway | `seen_stays`, on presumed and late alerts; `old_cursors` | No difference |
| A replica that disagrees is quietly rebuilt, which hides the cause from clients | `replicas_agree`, from the metrics | None counted |
| A second reader of JSON | 5,000 oddly spelled rows, each alone and in a gzipped array | The same status and saved row for each |

The light load never makes followers rest, so half of the runs use `--rest always`. With `bench` adding 150,000 positions a second
for other operators, they rested 82 rounds by default (seed 704). `bench` waits until every operator is settled, so it ends after the audit's load, and
the audit's rotation of the admin key then cuts it off. Run the two together with `given`.

## Runs on cd7dcc6

The separate machines were three of 2 cores, with the audit on a fourth.

| Seed | Where | Faults | Rounds rested | Calm p99 | Other checks |
|---|---|---|---|---|---|
| 801 | One machine, load 46 to over 100, `--rest always` | 20, of all 16 kinds | 1,926 | **8.2 s, a miss** | Held |
| 802 | One machine, load 60 | 20, of all 16 kinds | 0 | 3.2 s | Held |
| 803 | Separate machines. After the calm, `bench` added 120,000 positions a second | A machine destroyed and replaced, four partitions, power loss of one and of all | 932 | 3.7 s | Held, and so did `bench`'s promises 1 to 4 on 1.8M alerts |
| 804 | Separate machines, `--rest always` | Power loss of one twice, and of all three times | 2,337 | 3.5 s | Held |

`failover` needs the audit's own faults, so 803 and 804 did not exercise it. In the first 7 s of seed 801, acknowledgements twice stalled for 1.4 s and four
shards changed owner with no fault, which held the first waits still. The shared disk or processors are the likely cause, since 804 showed nothing like it, but that is not proven.
In 803 the slowest of `bench`'s alerts took 84 s: its senders needed some 40 s to get going after the power loss of all.

After one more fix to the engine, 4a598cb ran for 300 s on one machine, with a load of 6 to 32. Every check held for seed 805 (`--rest always`, 14 faults, 1,094 rounds
rested) and seed 806 (11 faults), each with a calm p99 of 3.2 s.

## Choices

- **Record, then check.** A failure can be studied again without a cluster, and faults can be planted in a record to prove each check.
- **Exact answers only for strict operators.** A second jitter filter would be a second opinion, not an oracle. The default
  rules get stories whose outcome the contract fixes, and the comparison with `replay`.
- **One request at a time for each gateway.** Then the promise's conditions hold by construction, and any difference is a fault.
  The price is that the fleet cannot find the frozen node above.

## Seed 807

Seed 807 ran 4a598cb on three separate machines with default settings, through a partition, a power loss of one node and one of all. It failed on one comparison of 1,260, and every other check held.
An edit opened an episode 0.25 s into a gap of 10 s, so 9.75 s of it was unobserved. The engine counts in tenths and gave 9.8, and the audit rounds down to 9.7. The manual does not say which, and neither was changed.
`replay`, where that enter was presumed, gave 10: a presumed enter does not yet know of the gap that it lies in, so all of the gap counts.

The contract now says "to the nearest tenth". That did not end it: see seed 905 below.

## For 0.2.0

Replication, flow control, limits and the rules were all redesigned. This time the checker's author read the product's fault tools and the changes to its tests, but not the code under test.

### What was promised, and how it is checked

| Promise | Check |
|---|---|
| 7, and Limits | Five abusive operators beside the three fleets (`fair_share`, `abusers`); `bench` as other operators' load, on pinned nodes; stories for the limits on devices, open pairs and zones, and for unused parameters |
| Retiring | Two stories, and the ledger's 40 erratic devices are retired before they are read back |
| Positions: `valid`, a contradicting `operator` | `stories/habits.py` |
| Alerts: silences and rounding in `unobserved_s` | The exact model, and three stories |
| Order: sleepers, skipping counters, unfilled outages, no device goes deaf | `stories/habits.py` |
| Order: a wait lasts its length and 2d at most | `slow_saves`, with every sync taking 0.3 s |
| Jitter: the seven new rows | `stories/yards.py` |
| 1 to 6 through cuts and stalled disks | Nine new faults. The live fleet's zones are edited through all of them |

Not checked: the limits `held_positions`, `open_gaps`, `readers`, `zone_bytes` and `zone_dates`; a limit showing in metrics before it bites; deleted revisions costing no memory. The abusers do not reach the
memory budget for devices. Of the fleet rules, only retiring and some filters exist: groups, `min_stay_s`, `expires_at`, schedules, silence alerts, attributes and erasing are not in the manual.

### Runs

One machine of 32 cores, shared with nine others' builds and benchmarks. Heaps were 2 GB. "Load" is its load average.

| Seed | Commit | Setting | Load | p99 calm, abused | Result |
|---|---|---|---|---|---|
| 901 | 156a993 | The old audit, 9 faults | 67 to 120 | 3.2 s | **Failed** `failover` and one story |
| 902 | dfb1567 | The new stories, no faults | 103 | 3.3 s | **Failed** four stories |
| 903 | dfb1567 | Abuse, 17 faults of links and disks | 69 to 259 | 3.4, 2.4 s | **Failed** two of those stories again. All else held |
| 904 | dfb1567 | 60,000/s, 9 faults | 137 to 259 | 3.6 s | The same |
| 905 | 485923b | `--rest always`, growth and long absences | 55 to 150 | | **Failed** `exact_alerts` once, and the story of the bays |
| 906 | 4914d70 | 150,000/s on 2 cores a node, abuse, 3 faults | 54 to 90 | | **Did not finish**, and failed a story: both the checker's fault. It showed two of the product's |
| 907 | 5294937 | The same, 7 faults | 127 to 337 | 3.5, 3.9 s | Held |
| 908 | 5294937 | Five nodes, abuse, 8 faults | 179 to 337 | 4.1, **12.6 s** | **Failed** `fair_share` |
| 909 | 3a99503 | Five nodes, abuse, no faults or relays | 95 to 208 | 3.6, **7.9 s** | **Failed** `fair_share` |
| 910, 911 | 3a99503 | To explain those | 276 to 353 | | No verdict: my collector log got into the output of `replay` |

### What they found

| Seed | Fault | Whose |
|---|---|---|
| 901 | While one of four nodes was frozen, every read of one shard hung for 25 s, though its writes were saved. A split child's keeper had gone back to a checkpoint with its parent's slots, and once elected threw its own answers away | The product's; fixed. The fleet that waits for its edits is what stopped: no check times reads |
| 901 | A hand-written trip's exit was dated 13 m outside, within the margin | The product's; fixed. I first took it for the new rule and changed the story, wrongly |
| 902 | With no `seq`, a clock corrected back by 9 hours left the device deaf, if the corrected positions came in one batch | The product's; fixed |
| 902 | A stop in the middle of a bay was billed to the next one, decided after five positions | The product's; fixed |
| 902 | An exit was `presumed` because the story waited for each position to settle | The checker's |
| 905 | An edit 0.25 s into a gap gave 0.2 s unobserved. It looked like a tie, but 0.29 gave 0.2 too | The product's; fixed. Edits now fall at 0.23 and 0.28 s, which tests both directions |
| 906 | Beside 30 exports, quiet operators' reads were refused for "their" memory, and their small posts took 2 to 7 s | The product's; both changed |
| 906 | `bench` waits until every operator is settled, and a ledger device's impossible jump waits 15 minutes | The checker's |
| 906 | A 3 s wait showed 6 to 19 s left while `bench`, which mixes operators, was held up | The checker's: the manual says so. It demands 3 s in the calm, and later only that the wait is shorter than an outage's |
| 908, 909 | Promise 7 was missed, with unplanned changes of owner | See below |

My first guess for 908 was the audit's own relays, and 909 ruled that out. Seeds 910 and 911 then ran side by side. With five nodes that were told they had 2 cores, quiet operators' saves took a median of 0.2 to 0.7 s beside
the abuse. With three that saw 32 they took 3 to 7 s. No collection paused for 0.5 s. Work is metered by the cores that a node sees, so one that gets far fewer does not keep promise 7. That is one pair of runs, with different node counts. The
limit of 5 s stayed, and later runs pin their nodes.

### Changes to existing tests

Every change to a test since 0.1.0 was read. Most followed a new mechanism or a new row of the contract. These were weaker:

| Test | What was lost |
|---|---|
| `SinksIT` | A filter by type and zone alone. Restored |
| The fault test's driver | It told the client how late each batch was, so plain `send` was no longer tried. Half of the gateways use it again |
| `FleetTest` | A box across the antimeridian. The audit has it now |
| `ThrottleTest`, one case of `AdmissionTest` | Deleted with their mechanism, with no unit test of the owner's new pacing |
| `OverloadSimulationTest` | A small operator's p99 limit went from 1 to 2 s for senders of one request at a time. Restored |
| `ZoneAbuseIT` | A third of the stars, a fifth of the pairs, and a smoother ring. Restored, but for a quota of 60 MB in place of 400 |
| `AbuseStage` | Its patience went from 10 to 20 minutes |
| `HttpGateTest` | It demands that an open stream holds some memory, and no longer a page's worth |
| `YardTest`, which is new | Each set of 40 runs may miss a target by three standard errors, so the right bay passes at 41% where 65% is the target |

### The upgrade

0.1.0 wrote two clusters of three nodes, with 1.17M positions, 40,000 zones, open episodes, positions held behind an outage, a key and a cursor. One was stopped with SIGTERM after a backup, and one with `kill -9`.
Each of the three opened whole on 485923b and on aa9c573, and the killed one on 2ff3b8d. The later trials unpacked the folders from an archive and vouched for them. Alerts and positions were equal byte for byte, a strict operator's further alerts
equalled `replay`, and 0.1.0's own commands worked against the new nodes, `backup` and `bench` included. A rolling upgrade is unhealthy until the last node is replaced, as the changelog says. It kept the stored data too.

### The last runs

All have the abusers unless it says otherwise, and `N/s` is `bench`. On one machine, nodes were pinned to 3 cores, or 2 with `bench`, and three runs went side by side. On separate machines the faults were partitions,
one of them one-way, power loss of one node, and power loss of all during a partition. Seeds 921 to 924 had one more power loss of all, and the first two a slow disk.

| Seed | Commit | Setting | Load | p99 calm, abused | Result |
|---|---|---|---|---|---|
| 912 | 4e4c2a6 | `--rest always`, 11 faults | 47 to 103 | 4.0, 3.5 s | **Failed** `abusers`: none of the flood's 23 requests got a 200 |
| 931 | aa9c573 | 6 faults | 68 to 196 | 3.4, 2.8 s | Held |
| 932 | aa9c573 | `--rest always`, 10 faults | 66 to 196 | 3.2, 3.3 s | **Failed** `replicas_agree`, and `verbatim` (a) |
| 933 | aa9c573 | 150,000/s, 5 faults | 172 to 196 | 3.5, **5.9 s** | **Failed** `fair_share` |
| 921 | aa9c573 | Machines of 2 cores, 40,000/s | | **5.4, 9.2 s** | **Failed** `latency`, `fair_share` and `abusers` |
| 922 | aa9c573 | Machines of 2 cores, 120,000/s | | 3.9, **5.9 s** | **Failed** `fair_share`, `progress` 58 times, and a story's wait three times |
| 923 | aa9c573 | Machines of 2 cores | | 3.5, 4.9 s | **Failed** `verbatim` (a) |
| 924 | aa9c573 | Machines of 2 cores, 40,000/s, no abusers | | 4.4 s | **Failed** `progress` once |
| 941 | 2ff3b8d | 5 faults | 48 to 63 | 3.3, 1.1 s | Held |
| 942 | 2ff3b8d | `--rest always`, 7 faults | 48 to 63 | 3.2, 1.4 s | **Failed** `verbatim` (a) |
| 942 | 2ff3b8d | Again with (a) mended, 5 faults | 15 to 41 | 3.3, 1.2 s | Held |
| 943 | 2ff3b8d | 150,000/s, no abusers, 8 faults | 60 | 3.5 s | Held |
| 925 | 2ff3b8d | Machines of 4 cores, 40,000/s | | 3.5, 2.7 s | **Failed** one story (b) |
| 926 | 2ff3b8d | Machines of 4 cores, 120,000/s | | 3.4, 1.7 s | Held |

(a) is the checker's. CSV now turns a new device's no-break space into a plain one and JSON does not, as documented, so a device that is sent both ways becomes two. The ledger now sends it as JSON first.

(b) is the checker's. A request that timed out on a node that was cut off was saved later, past a quota set during the cut, while its retry was refused. Each try now has its own id.

The CI line once missed a planted fault, a dropped enter of a stay that was still open. Faults are now planted in finished stays, and all 35 are caught.

No run lost an acknowledged position, repeated an alert or differed from `replay`. The passes on 2ff3b8d had an idler machine or larger ones, and nothing was fixed in between. **These stay open:**

1. **Replicas diverged once** (932). With no fault under way, a shard's owner differed from both others, and was set aside and rebuilt in 2 s. It had been wiped a minute earlier, and a follower restarted 25 s earlier. No checked alert was wrong. The cause was found from the two checkpoints: a retired device's vacant row had a placeholder key, and a restore dropped rows whose slot is another shard's. The owner was right, and two restored followers outvoted it. We had suspected metering. Fixed in 4396498, with a test.
   Two runs followed on that commit, side by side on one machine, unpinned, with `--rest always --duration 120`. Replicas agreed and every answer was right in both, and **both failed on time**: seed 932 missed promise 5 in its calm start (7.7 s, on cold nodes), and seed 951 missed promise 7 (5.7 s). They were not repeated.
2. **Promise 7 does not hold on nodes of 2 cores** with five abusers and other load: 5.9 to 9.2 s in three runs of four.
3. **One sender that mixes operators stops everyone's waits while it is behind** (922, and probably 924). `bench` fell 379 s behind, and small operators' 3 s waits did not end in 80 s of calm. The manual says so, but it sits badly with promise 7.
   Meanwhile a small operator's device queries took over 3 s in 407 tries of 492.
4. **A request of 200,000 positions can get 503 every time** under overload (912, 921).
5. After power loss of all, nodes of 2 cores saved almost nothing for 30 to 50 s. A shard took up to 24 s to catch up.
6. One node logged Netty's `IllegalReferenceCountException` 14 times, on closing HTTP connections that were already closed (922).
