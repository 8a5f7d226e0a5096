# A sound backlog that filled two holes was named as a guess
- **Found by:** `TogetherIT`, before the cause was released. The visits were right.
- **How it showed:** A truck with no `seq` had a lone position between two holes. Its late rows filled both, and the stretch was named for a fault of its clock.
- **Cause:** All the rows joined the first hole's backlog. Reading that ends with the lone position, which then seemed to go back in time.
- **Fix:** Such a step is not named if the rows before it lie in the next hole. A `replay` of the failed run's export then names nothing.
- **Wrong guesses:** That the check of a run which is put in a hole had named it. A stack trace showed the check of late steps.
- **Test:** None yet. The test that I wrote passed without the fix too, so I took it out. `replay --strict` of [the export](../experiments/backlog-over-two-holes.csv) shows the fault and the fix.
