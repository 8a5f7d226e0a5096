# A place that was resent while it was still held hid a departure

- **Found by:** a model, while it wrote the tests of a nearby fix.
- **How it showed:** A van at one position in 5 s left after the second position of a stop, and resent that one in turn with its true ones. Its exit came only when the resending ended, and a yard on its way got no visit. Of 84 such trips, at 1 to 60 s and after 1 to 6 positions, only this one was wrong.
- **Cause:** The filter remembers a place once it believes it. This one was still held as a surprise, so its first repeat passed for a new fix, and the true position between them for a glitch. The track then seems to hold its place, and each further true position is a glitch too.
- **Fix:** Once a held place is believed, `Tracker.screenRepeats` screens its repeats among the other held positions, as if they came now. All 84 trips are then right.
- **Not tried:** Believing a row of glitches that go on from each other. The track keeps only the hashes of their places.
- **Test:** `ParkedTest.aLastPlaceThatIsResentInTurnWithTrueOnesHidesNoDeparture`, whose case 1 fails without the fix.
