# A late visit was dropped if an earlier position was still in doubt when its backlog was read
- **Found by:** `SimulationTest` at seed 2431, run by a model.
- **How it showed:** A tracker's last position before an outage was a possible glitch, and so was its first after it. Then it fell silent, and its whole backlog came. A visit in that backlog was never logged.
- **Cause:** No late visit may overtake a position that is undecided. The engine refused the visit for that reason, and then forgot the outage, since its backlog was whole.
- **Fix:** Under rules V3 the outage notes the first exit that had to wait. It is kept, and read again once nothing before that exit is undecided. The reference model has the same rule.
- **Wrong guesses:** That the doubt could be tested last. A device whose positions are undecided has not met their revisions either, so the visit was refused for that first. No trip written by hand showed the bug: in each, the doubt ended before the last reading.
- **Cost:** Such a backlog is read once more, and kept until then.
- **Test:** `SimulationTest.aLateVisitThatWaitsForAnEarlierVerdictIsLoggedAfterIt`, which fails without the fix.
