# Open: a recomputation that is applied while the clocks are ahead holds up later ones

- **Found by:** a model that tested the first fix for wrong clocks. In 0.6.0 the later ones hang.
- **How it showed:** A later recomputation of the period said `applied` and changed nothing.
- **Cause:** Jobs are ordered by their dates, so the first passed for the newer.
- **Fix:** In part. The later one now fails and says why, until the time reaches that date.
- **Tried and failed:** On paper, dating the note back, which shortens its period if the set-back is the mistake. Ordering by the catalog's version first should work, but it changes what replicas decide, so the notes would have to know the rules.
- **Test:** `RecomputingTest.andGivesWayToOneThatBeginsAfterIt` shows it.
