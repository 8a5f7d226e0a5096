# A second checker, written from the documentation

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

## An open disagreement

Seed 807 ran 4a598cb on three separate machines with default settings, through a partition, a power loss of one node and one of all. It failed on one comparison of 1,260, and every other check held.
An edit opened an episode 0.25 s into a gap of 10 s, so 9.75 s of it was unobserved. The engine counts in tenths and gave 9.8, and the audit rounds down to 9.7. The manual does not say which, and neither was changed.
`replay`, where that enter was presumed, gave 10: a presumed enter does not yet know of the gap that it lies in, so all of the gap counts.
