# Open: a place that is resent while it is still held hides a departure

- **Found by:** a model, while it wrote the tests of a nearby fix.
- **How it showed:** A van at one position in 5 s left after the second position of a stop, and resent that one in turn with its true ones. Its exit came only when the resending ended, and a yard on its way got no visit. Of 16 such trips, at 1 to 30 s and after 1 to 4 positions, only this one was wrong.
- **Cause:** The filter remembers a place once it believes it. This one was still held as a surprise, so its first repeat passed for a new fix, and the true position between them for a glitch. The track then seems to hold its place, and each further true position is a glitch too.
- **Not tried:** Believing a row of glitches that go on from each other.
- **Test:** `ParkedTest.norDoesOneThatWasItselfStillHeld`.
