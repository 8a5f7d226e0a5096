# A backlog's rows skip the sorting

Subject: The engine's state and speed. Status: current.

Under rules 6 this way serves only the uploads that are not [in step](positions-in-step.md).

## Problem

[UploadCost](experiments/UploadCost.java) gives one engine the storm's devices alone, at scale 0.02, draining in 60 s. Over half of their positions are held, since most backlogs have lost one.
A position cost 2,166 ns and 1,682 B of garbage, against 711 ns and 397 B in 0.3.0. The other devices' first two minutes cost 927 and 623 ns.

I had guessed that searches, look-ups and reviews were the cause. They were not: 2.26M positions had no look-up and 2 reviews, and no search showed in the profile.
The largest part, 28%, was `Recent.contains`, which read 256 hashes for each position. Then came finding the run, sorting the runs and setting the wait, all of which gave the same answer as for the row before.

## Roofline

The filter and the zones take about 390 ns for a moving device, whichever way its position comes. Decoding a row, holding it and reading it back take about 150 ns.
So a backlog cannot cost much under 550 ns by the same rules. It saves only cache misses against live traffic, which has parked devices in its favour.

## What was done

| Change | Its own gain, by its share of the profiles |
|---|---|
| A Bloom filter before the hashes, once there are over 16. It takes 512 B while a device is out of the ordinary | 580 ns |
| `Upload`: a row that follows one of its device in a tick, and lengthens the same sound run, is only appended | 270 ns |
| The counter is reviewed only if two runs are short | 45 ns |
| Up to 24 runs lie in a list, not a tree | Nothing that could be measured here |
| `Upload` also takes rows that go on from the front, with two smaller savings | 105 ns, side by side |

Run side by side, the start took 2,702 ns, the result 998 and 0.3.0 725. The start and the result give the same alerts. The result also has that day's savings on the live path.
All figures are single runs on a busy machine. So a backlog does **not** yet cost less than live traffic, nor than it did in 0.3.0.

What is left above the roofline is flat. About one row in eight still goes the whole way: each upload's first, those beside a loss, and the live ones between uploads. Each held row is also made a `Run` again when it is judged.

Keeping no hashes for a sound backlog would also shrink its checkpoint, which has 26 MB where 0.3.0's had 16. It was not built, since it changes which copies are known.

## Wrong guesses

`UploadTest` compares the bytes of the state with and without the short way. It found two things.

- I had missed that a run which grows downwards changes the `seq` that the device is shown to await.
- A reused `Fix` kept four fields of whichever position it had carried before, and a held position was saved with them. Two replicas' checkpoints could differ so, though their digests could not.

## In a cluster

`bench all --scale 0.05 --seed 11` ran three times on three local nodes. Other work starved the machine, by a different amount each time, so **the runs cannot be compared**. Promises 1 to 4 held in each.

| Build | Storm drained | Its last alert | Live p99 | Slowest | Redraw, silent |
|---|---|---|---|---|---|
| The start, on four cores, with a shorter warm-up | 168 s | 248 s | 10 s | 30 s | 31 s |
| With `Upload` for held runs | 92 s | 169 s | 45 s | 69 s | 74 s |
| With all of it, and [backlog's tenth](bugs/small-backlog-batches-starve.md) | 33 s | 213 s | 2 s | 24 s | 35 s |

In the third, the last alert came three minutes after the drain, of which one is the wait for lost positions. The cause was not traced. While live positions wait, `Pacer` grants a hundredth of the held positions, which is about one device an entry.
