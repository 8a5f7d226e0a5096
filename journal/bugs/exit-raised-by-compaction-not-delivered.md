# An exit that a compaction raises has no tags or properties

- **Found by:** the tester of the core, a model.
- **How it showed:** A sink with a tag got the enter and never the exit, which had empty `zone_properties`.
- **Cause:** The exit is described by the very revision that the compaction drops.
- **Fix:** Such alerts carry that revision's state in their group. See `../tags-of-alerts.md`.
- **Wrong guesses:** None.
- **Cost:** Those few alerts take more room.
- **Test:** `DroppedZonesTest.anExitThatACompactionRaisesCarriesItsZonesProperties`. The script then got the exit, with its properties.
