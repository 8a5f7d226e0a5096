# Open: a bad first fix splits a long stay whose places have four decimals and no noise

- **Found by:** a model, while it wrote the tests of a nearby fix.
- **How it showed:** A tracker gave one place 400 times, slept, woke 150 m away and was back at its next position. It got an exit and an enter.
- **Cause:** `Waking.endsSleep` takes any such track for a trip that was typed by hand, which must alert at once. That is right only for a short one, where the two send the same positions.
- **Not tried:** Ending the exemption after a long stop. Several tests stand at a typed place for over a hundred positions, and then expect an alert at once.
- **Test:** `ParkedTest.aLongOneIsNot`. `aShortTrackOfFourDecimalsWithNoNoiseIsTakenForATypedTrip` shows what must stay.
