# OsmAnd JSON that named no device got 200, and its fixes were lost
- **Found by:** the tester of the ways in, a model, as a lead.
- **How it showed:** The manual promises 400 when no device is named. The JSON form got 200, so a phone that was set up wrongly threw its fixes away.
- **Cause:** A missing `device_id` was taken for a malformed fix.
- **Fix:** It gets 400, and the phone keeps its fixes until it has an id. An `id` in the URL serves too.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `OsmAndTest.jsonMustNameItsDeviceItselfOrInTheUrl`.
