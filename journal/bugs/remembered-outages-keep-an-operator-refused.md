# Remembered outages kept an operator refused

- **Found by:** CI, through [another bug](waits-of-skipping-counters-fill-the-heap.md).
- **How it showed:** An operator was still refused for `memory` a quarter of an hour after its last position, with nothing held.
- **Cause:** An outage that is given up is remembered for a day, with the judged run beside it. The two took about 500 bytes of heap, a device can have 256 of them, and nothing but time freed them. A retired device kept its own for good.
- **Fix:** They [go to disk](../pasts-on-disk.md) once they fill a twelfth of the heap. On the way I found that a retired device which came back had its late positions taken off the count twice.
- **Wrong guesses:** At first only devices with three outages or more were moved. One outage in each device of a large fleet is enough to fill the budget.
- **Cost:** Disk, at up to two and a half times the bytes that are kept. A device whose past is on disk reads all of it back at its next gap. A snapshot under the rules of version 5 can have a new kind of block.
- **Test:** `LongPastTest`, two of whose tests fail without the fix. One replica in `SimulationTest` and `CompactionSimulationTest` now has no room for pasts.
