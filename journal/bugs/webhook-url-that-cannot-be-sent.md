# A webhook's URL with half of a surrogate pair is accepted

- **Found by:** a lead from reading the code, by a model.
- **How it showed:** The sink was added, though its URL has no encoding.
- **Cause:** `URI` accepts such a character, and fails only when asked for ASCII.
- **Fix:** The request is refused with a 400.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `FiltersTest.aWebhookNeedsAUrlThatCanBeSent`, which fails without the fix.
