# A busy node shelves reviews, and drops none

Subject: Visits and recomputing. Status: current.

## The problem

A node whose reviews took over 1% of a thread dismissed stragglers that looked harmless, and ran the others with a quarter of the warm-up. That left 4 of 1,200 trips with other visits than in time, and each dismissed gap in `unobserved_s`.
In `day`, 1 position in 1,000 comes 12 to 30 s late, which is after its wait: 4,722 of 4.8 million, or 800 a second at full scale.

## Options

| Rule | Exact? | Built |
|---|---|---|
| Dismiss a straggler that is far from every edge | No. The wrong ones were far from any. They change the learned noise, which decides at an edge hundreds of positions later | Before |
| Dismiss if the device stays far from every edge while the filter remembers | Yes, but a device of `day` has about seven visits in that time | No |
| **Review each in full, once, when the filter has forgotten it** | Yes, as far as 512 positions are the filter's memory | Yes |
| Mend the live filter: keep its state at a small gap, and run the few positions since again when the straggler comes | Yes | [Later](mending-stragglers.md). It changes the rules and the live path |

`Triage` now only chooses what may wait. The shelf is the owner's own, and the dossier stays in the log's state, so a new owner loses nothing. `GET /v1/settled` clears the shelf.
None of 4,000 trips with stragglers is wrong, nor any of 2,000 with all kinds of mishap on a node that is busy throughout.

## Cost

`experiments/ReviewCost.java` played 8,000 devices of `day` for 150 minutes and counted the last 50. The machine had a load of about 100 on 32 cores, so read the ratios.

| Version | Reviews | Corrections | CPU a late position |
|---|---|---|---|
| Dismissing | 2,912 | 204 | 1.9 ms |
| Shelving | 10,426 | 1,295 | 18.3 ms |
| A review that would come too early may wait again for each new straggler, and a segment's directory is searched without making a map | 5,966 | 1,364 | 9.2 ms |

The first of those two changes removed 4,200 reviews. The second took the directory from 18% of the samples to 4%. The earlier figure of 0.5 ms came from tracks too short to fill a window.

**So exactness costs five times as much, and full scale cannot afford it.** One position in 1,000, with 512 on either side, is the whole stream judged again. A node spends at most its one thread, which yields to positions, and the rest waits.
Each waiting device keeps a dossier on every replica, which at full scale would be about half of all devices. A run of a few minutes shows none of this, since the shelf first falls due after 48 minutes.

Of a review, over half is the run, a sixth is reading positions and an eighth is reading visits, so reading for many devices at once would gain a quarter at most. Listing the dossiers each second took almost half as much as the reviews.
Only the last option can remove the cost. With the live filter mended, a straggler needs no watch, and its kept state would spare the warm-up: about ten positions in place of 1,100.

## An abuser's reviews

50,000 devices whose counters skip, each with nine stragglers, took about 5 minutes to settle on three one-core nodes. Each review read all its operator's keys in the head twice, which was a third of the time with only 2,000 devices.
`RowKeys` chains them by rank, and reading is now 7%. I had guessed that this was the cause, but the drain is only a tenth shorter. The rest is one or two runs for each device, through the engine's slow path,
at the share of a core that a reader gets, which was a third. Another operator's p99 was 147 ms meanwhile.
