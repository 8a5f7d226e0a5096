# One alert in a long run waited a minute, which was no bug

- **Found by:** `bench day --scale 1 --seed 6611`, and again `bench platform --scale 1 --seed 721`.
- **How it showed:** With no fault near, the slowest alert took 54 to 56 s, and `bench` counted it as awaiting no gap.
- **Cause:** The simulated radio had lost four positions in a row. That is an outage, whose backlog is [awaited for 60 s](../../docs/concepts/order.md#waits). `bench` knows only the wait of 3 s for a small gap.
  At a loss of 0.5% it happens once in 1.6 billion positions, which is every 33 minutes of `day` and every 13 of `platform`.
- **Proof:** [LostInARow](../experiments/LostInARow.java) lists such devices from the seed alone. Seed 6611 has one, whose wait ends at 212 s, and its slow alert came at 213 s. Seed 6612 has none, and had no such alert.
  Seed 721 has one, which is the device that the run named. The cluster's history of it lacks `seq` 82 to 85.
  [LongHolds](../experiments/LongHolds.java) with `-Dfrom=125 -Duntil=165` plays the device of seed 6611 through an engine alone. It loses `seq` 27 to 30, and its enter takes 55.1 s.
  Three lost positions and a delayed fourth do the same, which LostInARow does not list. Seed 722 of `platform` had that, and an alert of 47 s.
- **Fix:** None. `bench` still counts such an alert among the prompt ones, so that its figures compare with earlier releases'.
