# Look-ups that filled the heap

Subject: The engine's state and speed. Status: current.

## Problem

In one run of the outside check, all three nodes died of `OutOfMemoryError`, with heaps of 1,200 MB and only 20,000 devices. That cluster had been unhealthy
for 140 s, so I first suspected queues of requests, and then a review that was known to spin. Both guesses were wrong.

Its checkpoints were 42 MB for 1,850 devices. Loaded on its own, one took 105 MB, of which 91 MB were 657,564 positions that waited to be
[looked up](looking-up-each-position.md). Each device had been given several counts at once, so nearly every position was in doubt, and all later ones queue behind a doubted one.
Three gateways that each count for the same 20,000 devices, 12 s apart, repeat it: with one node away for 60 s, two heaps were full after three minutes, and one node died.

The memory budget should have refused that operator. It did too late, for three reasons:

- Held runs go to disk in blocks, but this queue did not.
- An entry was counted as 112 bytes. It takes 144, and 55 more in each snapshot.
- Only loaded engines were counted. A node whose standbys rest has four of twelve, and a failover makes it load up to eight. This one I found by reading.

## Options

| Option | Verdict |
|---|---|
| Only count better | The operator would be refused after 40 s of this load |
| Judge with no answer once a queue is long | Alerts would depend on how late the look-ups are |
| **Keep all but the queue's ends in the spill, 16 to a block, and count resting standbys** | Chosen. No alert changes |

Under the same load a node then had 2.5 million positions queued and 425 MB live, with no full collection. The machine was busier in that run, so it had been slower to get there.

## What is left

The look-ups are still far slower than such a load, so those devices' alerts wait for up to 15 minutes. Of the 425 MB, 266 MB were byte arrays, which I did not trace.

## Where the byte arrays level off

The same load ran for ten minutes with no fault, on three shared cores. One node's live heap, of 1,200 MB:

| Minute | 2 | 4 | 6 | 7.5 | 8.5 | 10 | 11 |
|---|---|---|---|---|---|---|---|
| Byte arrays, MB | 59 | 221 | 334 | 463 | 364 | 454 | 433 |
| All, MB | 153 | 363 | 510 | 665 | 574 | 706 | 682 |
| Charged to the budget for devices, MB | 60 | 74 | 82 | 91 | 99 | 113 | 122 |

The byte arrays stop growing at about 460 MB. What is charged to the budget still grew, and so did the rest, from 202 to 249 MB in the last three minutes.

That level fits the open segments (`RowLog`): twelve shards each gather a million rows, whatever the heap, and the budget does not count them. I took no heap dump to prove it.
If so, the reserve of two fifths of the heap covers them only from about 1.2 GB up, and a heap of 512 MB would fill. I did not try one.
The likely cure is to have `Checkpoints.LEAST_POSITIONS` follow the heap, at the price of shorter tracks in each segment. It is not built.

## The event loop that stood for 8 s

One of the nodes that died had an event loop blocked in `PauseWatch.awaitNews`, in the 20 s before its `OutOfMemoryError`. Its log has gaps of several seconds there, which I take for collections.
That wait covers up to three pauses, each with up to 2 s of asking neighbours, and these were dying too. I left it as it is. A deadline that a pause could use up would let
[a revoked key through](bugs/ops-revoked-key-reads-through-thawed-node.md) again. Waiting off the loop would free only the requests that need no key.

## What else grew

In a run of 13 minutes on one core, the live heap reached 500 MB after ten and stayed there. Counts of objects showed runs and held positions, which are charged, and byte arrays.
Nearly every device also had a dossier, which [was not charged](bugs/dossiers-are-not-counted.md). That node was so slow that it took under 2M positions, and a later build was not tried.

## Seventeen minutes on one node

[rival-gateways.py](experiments/disasters/rival-gateways.py) gives that load to one node of twelve shards. With 512 MB the operator was refused after 20 s, with 170 MB live. With 1,100 MB, on one shared core, it took 10M positions:

| Minute | 2 | 5 | 7 | 9 | 11 | 13 | 15 | 17 |
|---|---|---|---|---|---|---|---|---|
| Live, MB | 342 | 535 | 579 | 605 | 607 | 612 | 649 | 687 |
| Arrays of `long` | 83 | 197 | 258 | 265 | 219 | 223 | 248 | 268 |
| Arrays of bytes | 51 | 119 | 91 | 108 | 147 | 128 | 136 | 154 |
| Charged for devices | 153 | 218 | 193 | 211 | 236 | 202 | 222 | 245 |

Runs and fixes stopped growing in the second minute. The arrays of `long` rise and fall round a fifth of the heap, as the open segments should, which now keep their rows in those. I infer that from their size, and took no dump.
The byte arrays still drift up by some 4 MB a minute, and were not traced. So the long growth is mostly the open segments filling, and a slow leak is not ruled out.
