# An empty `zone=` or `device=` lists everything

- **Found by:** a lead from reading the code, by a model.
- **How it showed:** `GET /v1/visits?zone=` answered with the visits of all zones.
- **Cause:** `Params.id` took an empty value for an absent one.
- **Fix:** It is refused with a 400, as an empty `tag=` is.
- **Wrong guesses:** None.
- **Cost:** A program that sends an empty id for all must leave it out.
- **Test:** `FiltersTest.anEmptyIdDoesNotStandForAll`, which fails without the fix.
