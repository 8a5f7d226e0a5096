# Open: a bad first fix splits a long stay whose places have four decimals and no noise

- **Found by:** a model, while it wrote the tests of a nearby fix.
- **How it showed:** A tracker gave one place 400 times, slept, woke 150 m away and was back at its next position. It got an exit and an enter.
- **Cause:** `Waking.endsSleep` takes any such track for a trip that was typed by hand, which must alert at once. That is right only for a short one, where the two send the same positions.
- **Tried:** [Ending the exemption](../experiments/long-typed-stays-wake-badly.patch) after 30 positions of one stop mends it. But a test of `RebootTest` stands at a typed place for 149 positions and then expects an alert at once, as a user's script may. Of the other tests, only `ParkedTest`, `SleeperTest` and `WrongClockTest` were run with it, and none broke. How long a typed trip may be has yet to be decided.
- **Test:** `ParkedTest.aLongOneIsNot`. `aShortTrackOfFourDecimalsWithNoNoiseIsTakenForATypedTrip` shows what must stay.
