# Open: a late operator's devices are woken in vain

- **Found by:** a model that profiled a cluster at ten times its capacity.
- **How it showed:** A position cost the engine 2.35 µs in place of 1.08. Of that rise, 0.42 µs was timers that found nothing due.
- **Cause:** Timers run by the shard's clock, and waits by their operator's. While that runs at a tenth of the rate, each wake finds nine tenths of the wait left, and sets the timer again. A wait of 3 s takes 40 to 60 wakes.
- **Not built:** A wheel of timers for each operator's clock. It changes what a device's row says of its timer, and so the snapshot and the hand-over. Setting timers later by the clock's present rate would be simple, but a wait would then end late by a time that no export records.
- **Test:** `PortionTest.aDeviceIsNotWokenOverAndOverWhileItsOperatorsClockRunsSlowly`, which is expected to fail.
