# Passing over a row without decoding it

Subject: The data path's speed. Status: current.

## The problem

A profile of `bench day` at scale 1 came to 4,330 ns a position. Outside the engine, Raft and checkpoints it was flat. Three costs did no useful work:

- The owner decoded every field of each row only to find the next one, once to learn a gateway's operators (20 ns) and once to pack the entry (22 ns).
- Coding a segment allocated a `Hindrance` for each row of an operator that had been held up. That was 2.8% of all allocation.

Each row's start depends on the last row's end, so the floor is a chain of two loads and two multiplications: an estimated 30 cycles.

## What was done

`PositionCursor.endOfRow` counts the row's flags, and finds the end of that many varints in two words by a prefix sum. A row with over 16 bytes of them is still decoded, and pays for both.
`Hindrance.and` now always makes a new object. Its short cut, which returned `this`, was what kept the compiler from removing the allocation, together with passing the result to `TrackCodec.add`.

The figures are medians of 11 passes of `experiments/RowCost.java` over 3.4 million rows of `day`, with 200 operators held up. Both builds ran at once on one core. On separate cores, unchanged steps differed by up to a fifth.

| Step | Before | After |
|---|---|---|
| Finding the operators | 30.6 ns | 18.5 ns |
| Packing | 84.8 ns | 69.2 ns |
| Coding a segment | 300 ns and 52 B | 271 ns and 26 B |
| Decoding, unchanged | 30.6 ns | 30.6 ns |
| Indexing, unchanged | 23.0 ns | 28.5 ns |

The segments have the same checksum. The sum is 57 ns, or about 1% of the whole, and was not measured in a cluster.

## What lost

Netty's pool frees and zeroes a chunk again and again for large frames, which is 13 ns. In `experiments/FramePool.java`, chunks of 8 and 16 MiB helped some bursts and made others worse: two frames of 2 MiB took 219 µs each, against 90. The pool stays as it was.

## What is left

| Cost | ns | |
|---|---|---|
| Client sockets | 280 | Two thirds is the event loops' own waiting and reading, at 2,400 wake-ups a second. Fewer would add latency |
| Reviews of visits | 140 | A node makes 31 a second. They are a third of all allocation: each builds an engine and notes all its operator's past edits, and `RecentAlerts` copies each alert several times |
| Reading rows in order of device, to code them | 39 | Cache misses |
| Scrubbing the zone journal | 18 | It is fixed, at 10 MB a second |
