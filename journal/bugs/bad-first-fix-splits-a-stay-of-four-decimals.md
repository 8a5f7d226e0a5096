# A bad first fix split a long stay whose places have four decimals and no noise

- **Found by:** a model, while it wrote the tests of a nearby fix.
- **How it showed:** A tracker gave one place 400 times, slept, woke 150 m away and was back at its next position. It got an exit and an enter.
- **Cause:** `Waking.endsSleep` took any such track for a trip that was typed by hand, which must alert at once. That is right only for a short one, where the two send the same positions.
- **Fix:** The exemption ends after 30 positions of one stop. The contract promises alerts at once to a *short* hand-written trip, and one episode to any device that wakes badly.
- **Cost:** A script that stands for 30 positions, pauses and jumps now waits for its alert until the next few positions. One case of `RebootTest` did just that. Its subject is the order of positions, so its operator is now strict, and it expects the same alerts at the same points.
- **Test:** `ParkedTest.aLongOneIsNot`. `aShortTrackOfFourDecimalsWithNoNoiseIsTakenForATypedTrip` shows what must stay.
