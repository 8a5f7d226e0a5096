# Holding positions while a gap is open

Subject: Order and clocks. Status: current.

## The problem

In the storm, 300,000 devices replay 360 positions each, and those that send newest first can have none judged until the last arrives.
Memory pressure may not end a wait, and refusing the backlog would be a deadlock. Meanwhile 1.5% of ordinary positions open a small gap,
so the usual case must be cheap too.

## Options

| Option | Bytes a position | Why not |
|---|---|---|
| A sorted map of objects | About 150 | Over 5 GB for a third of the storm |
| Sorted, encoded chunks | About 15, plus a decoded chunk of 3 KB a device | Live positions mixed with backlog re-encode a chunk at each switch |
| **Gaps as exact intervals, and positions in an unsorted log** | About 15, off the heap once 64 make a block | Chosen |

The first two were ruled out by that arithmetic and not built. The point of the third is that sorting was only ever needed to recognise a
repeat, since a repeat must not extend the wait. The intervals answer that, so positions can be appended as differences and sorted once,
on the way out. Full blocks never change. They go to nameless mapped files that the collector frees, and a snapshot refers to them without
copying or locks.

## What the rules needed that the table does not say

- **An outage stays an outage.** Measured afresh, the last three missing positions of a newest-first backlog are a small gap that opened
  minutes ago, and are given up just before they come.
- **A device's outages share one clock.** One live position in the middle of an outage makes two gaps. Filled oldest first, the second
  would have expired by the time that its turn came.
- **A leap is judged on arrival.** Held as an ordinary gap, one wild `seq` turns every real loss behind it into a 15-minute outage.
- **A reset clock moves the episodes with it.** Otherwise a receiver that boots in 1970 inside a zone lingers for 57 years.
- **Refusing backlog must not stop every wait.** The first version paused all of an operator's waits, so in a storm each live device with
  one lost position would have waited for the storm's end. Now only waits for outages and for old positions start again.

## What the simulation found

The stories written from the contract all passed at the first run. The reference model, which keeps a wait for each missing position and
is told the true sequence, did not agree for long:

| Seed | Fault |
|---|---|
| 4 | An outage across a counter's wrap counted only the positions after the wrap, so it got a small gap's wait |
| 155 | A late backlog read in two parts logged a visit under an older revision than the one before it |

## Late backlogs

A late backlog goes through a second copy of the whole pipeline, as a device with no past, and whole visits are picked from its alerts. That
costs some decoding on a rare path, and saves a second implementation of margins, glitches, lingers and edits.

Remembering outages for a day was the expensive part. A tracker that keeps no backlog leaves one in every tunnel, and as objects, ten of them
took 4,350 bytes a device and a 437 ms stall to capture 100,000 devices. Kept as bytes until a backlog really comes, they take 1,160 bytes and
25 ms (`experiments/EngineDisasters.java`).

## The last alert of a storm

In `bench storm --scale 0.02` the backlogs are acknowledged in 11 s and the last alert comes at 72 s. At 0.5% loss, five backlogs of 360 in six have lost a position. Sent oldest
first, each loss is a small gap. Sent live first or newest first, it is what remains of an outage, and everything after it waits 60 s.

Could a remainder of three positions or fewer count as a small gap? The contract says that later positions wait "60 s after it stops", of a backlog in any
order, and has no clause that measures a gap again. A tracker that resends what was not acknowledged does so at the end of its upload, seconds later, and would get other
alerts than in `replay`. So the wait stays. A sender that knows that it has finished ends it with `floor`.

The contract has since gained such a clause, and [a loss in a backlog](losses-in-a-backlog.md) is now a small gap.

## What a backlog costs

A device's 360 buffered positions should cost less each than live ones. In `experiments/BacklogCost.java`, where the devices fit the processor's cache, **they do not**.
The figures are ns a position, from three runs of each build side by side on a shared virtual machine, with the bytes allocated.

| Order | Before | After |
|---|---|---|
| Live | 265, 268, 344; 17 B | 247, 266, 365; 16 B |
| Oldest first | 344, 403, 454; 167 B | 309, 329, 457; 120 B |
| Live first | 494, 571, 732; 400 B | 401, 457, 568; 264 B |
| Newest first | 536, 653, 773; 547 B | 459, 567, 660; 390 B |

The gain came from keeping a device's first gap and its lowest held position at hand, in place of a tree and a queue, and from a short way past the checks for resets.
That short way at first never ran, since it asked for a time older than the position before the outage. The profile showed it, and the tests could not.

The roofline is the live cost less the look-up, about 220 ns. What is left above it is flat: coding and decoding each held position, and the timer and the tally that are brought up to date after each.
A loop over a whole run could drop the last two. It was not built: the storm's 108M positions would save about 5 CPU-seconds on each replica that judges them.

Parsing was looked at too. A row is decoded and hashed once on each judging replica, for about 35 ns, and its varints are already read without branches. The other passes are on other threads
and nodes (the check on the way in, and the archive's sort), so there was no second pass here to remove.
