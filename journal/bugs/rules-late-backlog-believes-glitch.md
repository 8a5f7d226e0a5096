# A glitch early in a late backlog cuts a visit short, or invents one
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** a visit amended to a quarter of its length, and a phantom late visit.
- **Cause:** the twin that reads a backlog had no past, so it believed its first five positions.
- **Fix:** under rules V3 an outage keeps an `Outset`: the track, place, open episodes and undecided transitions. So an exit from the margin is amended too, and a stay that began at an edge just before the outage is recovered.
- **Wrong guesses:** the track alone was not enough: the twin then lacked stays in the margin and stops among bays.
- **Cost:** about 100 more bytes for each remembered outage.
- **Test:** `LateBacklogTest.aGlitchEarlyInTheBacklogIsNotBelieved`, `anExitFromTheMarginIsAmended` and `aStayThatBeganAtTheEdgeJustBeforeTheOutageIsRecovered`, which fail without the fix. The script then saw the right outcome.
