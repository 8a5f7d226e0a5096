# The simulation of slices failed on two seeds of 120

- **Found by:** a model that ran `SlicesSimulationTest` with `-Dseed=1000 -Dseeds=120`. Release 0.6.0 passes seed 1020.
- **How it showed:** With seed 1020, one engine presumed an edit's exit of a tracker with no `seq`, and a sliced one dated that exit by a position. With seed 1067, a device had two `silent` alerts and no `resumed` between them. Replicas agreed in both. Neither was shown on a node.
- **Cause of 1020:** Two bugs met. The tracker gave one time that was 1,000 s ahead, and a shuffled backlog had that believed. This left a hole with our present in it, and part of the backlog went into the hole. Under the seventh rules, `Relapse` then took the live positions for more of that backlog, so they raised no live alerts for 100 s, with or without slices. That kept the device unheard for long enough that [a `reclassify` came back to it](reclassify-returns-to-every-device.md), but only in the engine that it shared with a waiting device.
- **Fix:** Positions that come live by our clock prove that the tracker's clock has come back, if the front is over a minute in our future and the clock kept our time before the hole. In its first 400 s the tracker now has the alerts that it has without the provision `A_FAULT_NEEDS_A_CONTRADICTION`. Only held runs behind the front pay for the check.
- **Cause of 1067:** The test. The device was retired while silent, came back, and fell silent again. A retirement ends a silence with no alert, which the check did not know and the manual did not say. The check now excuses one open silence for each retirement of that device.
- **Wrong guesses:** The split and the compaction had no part. `Costs.isInOurFuture` does not serve for the fix, since it begins at 25 minutes. Short hand-made trips with such a time and a shuffled backlog did not show the bug, in 147 forms.
- **Test:** `WrongClockTest.livePositionsAreNoBacklogOfTheHoleBeforeATimeInOurFuture`, and a test of each seed in `SlicesSimulationTest`.
