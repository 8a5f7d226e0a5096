# Look-ups that filled the heap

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
