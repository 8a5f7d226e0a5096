# The console showed no end for a job with a pending shape
- **Found by:** a tester, a model, as a lead.
- **How it showed:** With a new shape due before the job's end, "Ends at" was empty, and the panel named no end.
- **Cause:** A zone is read with its end on the last shape before that end, and the console looked only at the shape in force.
- **Fix:** The console takes the first end in the zone's schedule (`endOf`). The API's answer stays as it is.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ConsoleIT.aJobsFormShowsTheEndBehindAPendingShapeAndFindsAPastedDevice`.
