# What the fixes of 0.5.0 cost

Subject: Measurements. Status: a record of runs.

Release 0.5.0 only fixes bugs, and a fix was kept even if it cost speed. This entry compares the sum of them with release 0.4.0 (793c6637). Nothing was tuned.
Each bug's own file in [bugs](bugs/) says what that fix cost.

## Speed

`waypost bench day --scale 1 --warm-up 60s --duration 90s --seed N` ran with the two builds in turns, on a fresh virtual machine of 32 cores that did nothing else. The new build is f0d5114c,
**an earlier one than the release**, so the cost of the last fixes is not in these figures. "Wait" is the time for which the virtual CPUs waited for their host, which is up to 10 s on a quiet host.

| Seed | Build | Per CPU-second | Cores | p99, ms | p99 over all, ms | Wrong per 10,000 | Wait |
|---|---|---|---|---|---|---|---|
| 530101 | 0.4.0 | None: it broke its promises | 8.91 | | | | 1,337 s |
| 530101 | New | 153,298 | 5.24 | 201 | 3,343 | 0.03 | 67 s |
| 530102 | 0.4.0 | 161,064 | 4.99 | 204 | 3,343 | 0.05 | 206 s |
| 530102 | New | 160,903 | 5.00 | 198 | 3,343 | 0.05 | 50 s |
| 530103 | 0.4.0 | 194,615 | 4.13 | 200 | 3,343 | 0.02 | 135 s |
| 530103 | New | 178,433 | 4.51 | 189 | 3,343 | 0.02 | 3 s |

- The ratio of the medians is 0.90, with only two figures for 0.4.0. Seed by seed the loss is 0 and 8%.
- The host was busier in each run of 0.4.0, so the true loss may be larger. The one quiet run of the new build is 5 and 11% below [the two quiet runs](figures-of-0.4.0.md) that 0.4.0 had at its release.
- Latency and wrong visits did not change.
- We did not profile. The likeliest cause is that standbys now judge every entry by default, where they used to rest.
- A failover and a storm were not measured again, and there was no budget to repeat the comparison on the release itself.

## Delay and availability

| What is new | What it buys |
|---|---|
| A device with no `seq`, or with a counter that skips, [waits 3 s](../docs/concepts/order.md#waits) in more cases | Positions that overtake others no longer cost those their alerts |
| A node that ran on with one peer waits for that peer after a restart, until `cluster override` | A disk that was rolled back loses nothing |
| A change of a zone, key or setting takes one more round trip between nodes | It survives a death together with a rolled-back disk |
| A lone node with a given secret needs `--join` to found a cluster, except on the loopback | A node that lost its disk founds no second cluster |
| A node that wakes from a pause and hears from few others holds its requests for 2 s | A revoked key stops working |
| A node that was frozen or cut off sends no alert until it knows that it owns the shard | No erased alert is sent |
| Retention waits up to a minute after a start or a leap of the clock | A wrong date at boot drops no history |
| `cluster override` refuses to start a shard empty while a copy can be reached | No acknowledged position is given up needlessly |
| Kafka sources fetch less at a time | Many sources do not fill the heap |
| Erasing an operator takes free disk of twice the catalog's size | Its zones leave the files |

## Formats

Rules and stored formats are now at version 5. `Provision` names each changed decision once, and none holds until every node of the cluster runs 0.5.0. From then on, a backup is the only way back to 0.4.0.
Data of all four earlier releases opens as it is. Exports of positions have one more column, and the changelog has the steps for the few scripts that must change.
