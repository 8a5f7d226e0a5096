# The simulation of slices fails on two seeds of 120

- **Found by:** a model that ran `SlicesSimulationTest` with `-Dseed=1000 -Dseeds=120`, after changing how held positions are judged. Both seeds fail in the same way before that change.
- **How it showed:** With seed 1020, one engine presumes an edit's exit of a tracker with no `seq`. The copy that went over to slices, split and was compacted dates that exit by a position. With seed 1067, a device has two `silent` alerts and no `resumed` between them, in a story with retirements, a split and a strained meter.
- **Cause:** Not traced. Neither has been shown on a node, and either may be the test's own doing.
- **Test:** `SlicesSimulationTest` with `-Dseeds=1` and either seed.
