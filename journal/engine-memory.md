# Laying out four million devices

Subject: The engine's state and speed. Status: current.

## The problem

The engine has about 300 ns a position, and on our machines one dependent read from memory costs 300 to 450 ns, against 16 ns for one that
overlaps with others. Devices report in no useful order. So the layout decides the speed, before any geometry.

## What was chosen

A device is 28 words in one `long[]`, with its key inline. An ordinary position reads a hash slot and four cache lines, and allocates nothing.
Whatever only some devices have (open episodes, gaps, suspects) is an object behind a flag. Positions go in groups of 128: all their slots are
read, then all their rows, then their side objects and the index's cells, and only then is any judged.

Open episodes are a hash table per device, with one shared record for pairs that opened together. Trucks moving 21 m a step through the
port's zones (`experiments/EngineDisasters.java`, on a busy machine, so read the ratios):

| Zones | Open pairs a truck | Alerts a position | CPU an alert | Heap a pair |
|---|---|---|---|---|
| 500 | 33 | 2.2 | 1.5 µs | 93 B |
| 5,000 | 334 | 20 | 1.0 µs | 70 B |
| 50,000 | 3,450 | 198 | 1.0 µs | 49 B |

Cost follows the edges crossed. A snapshot copies the rows, 9 ms for a shard of 333,000, and shares the episodes, which are copied at their
next change.

## Wrong guesses

- **That a standing truck's wandering average was the port's cost.** With an edge every metre, each shift of the average is a look-up. Moving
  the place only in steps of 1.7 m changed nothing that we could measure. The time was in margin tests of moving trucks, and in decoding shapes.
- **That reading side objects ahead would pay.** They were a tenth of the profile. Alternated on a quiet machine, `day` went from 2.02-2.33M to
  2.00-2.21M positions per CPU-second, with a changed filter in the same step. The samples moved to the reads ahead.
- **That 7% of the time in a list look-up was the profiler's skid from a cache miss.** It stayed at 7% with one operator and warm rows. Rows were
  then in pages, and moving to a device stored two references in an old object. G1's barrier has a fence, and the look-up came next. With one array,
  and operators in an array too, the line fell to 2%.

`ordinary-positions.md` has the later work on this path.

The side objects had a cost that no single-thread profile showed. On four-core nodes at full scale, G1's card refinement took 13 to 15% of the
CPU, because 7% of positions are held as possible glitches and each stored a new object in an old array. Those now come from a pool, by number.

## Checkpoints

Once a busy shard checkpointed about every second, a device's bytes mattered more than the time to encode them, since each is also encrypted and
sent twice. Each word was a varint of its difference from the row before. Now each half-word is compared with the word that it most resembles, often in
its own row, and takes 0, 1, 2 or 4 bytes; the operator's name is left out of the key. Restoring sizes the table once and reads a page's slots together.

| For each of 200,000 devices, episodes included | Bytes | Capture | Write | Restore |
|---|---|---|---|---|
| Files, before | 111 | 60 ns | 235 ns | 560 ns |
| Files, after | 74 | 47 ns | 175 ns | 280 ns |
| Simulator, before | 125 | 60 ns | 290 to 360 ns | 550 ns |
| Simulator, after | 89 | 47 ns | 280 ns | 345 ns |

A plain copy of the rows would be 208 bytes. Pages that are copied on write would not help: devices report in no order, so all are written within
milliseconds. The filter's floats and the margin are up to 28 of the remaining bytes.
