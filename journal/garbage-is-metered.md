# Garbage is charged what it costs

Subject: Waits and overload. Status: current.

## Problem

An operator's work is metered in units of about 100 ns, so that it gets a quarter of a shard's time. The order stage's charges had been guessed.
[GarbageCost](experiments/GarbageCost.java) gives devices a sound start with four outages, and then counters and clocks that stick, jitter, fall into the holes or are random.

A garbled position took 30 to 480 µs, where a sound one takes under 1. A unit of its work took 1,000 to 35,000 ns, so one tracker could fill a shard's thread and stay within its allowance.

| Where the time went | Share | Was charged |
|---|---|---|
| `Placement`, at 37 ns for each cost looked at | 42% | A sixth of that |
| The rest of `Past.sort`, and `Intake` among many runs | 27% | Nothing |
| `Tangle` and `Way` | 11% | Only for steps weighed, not for those tried |
| `LateOrder` | 2% | Nothing |

One wake also let go of all a device's held runs, 24 at a time, however many there were.

## Options

| Option | Verdict |
|---|---|
| Charge measured time | Replicas would differ |
| A flat price for each position off the plain path | A storm would put its operator behind, and so its live devices. Not built |
| **Charge by the runs, costs and steps looked at, with the first 12 runs free. Stop letting go of over 256 runs once the credit is spent** | Chosen. `Effort` has the prices |

One device sent 10,000 garbled positions in two batches, with an allowance of 80,000 (8 ms) a tick. Each ran once, on a busy machine.

| Counter, clock | ns a unit, before | After | Slowest tick, before | After |
|---|---|---|---|---|
| Sound, in the holes | 34,770 | 228 | 206 ms | 61 ms |
| Sound, random | 2,219 | 225 | 322 ms | 36 ms |
| None, random | 17,862 | 83 | 98 ms | 12 ms |
| In the holes, random | 2,462 | 256 | 453 ms | 54 ms |
| Random, random | 5,864 | 173 | 314 ms | 37 ms |

## What it costs

Garbage is no cheaper than it was. Its operator now falls behind sooner, sound devices and all. A sound backlog in over 12 runs, because it is shuffled or has lost many, pays up to 48 units for each position that goes the whole way.
While the letting go is put off, up to a group of the device's rows may be taken ahead of it, so for a device with over 256 runs in disorder the meter may change alerts.
