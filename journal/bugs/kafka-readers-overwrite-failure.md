# A source's readers overwrote one another's failure
- **Found by:** a reader of the code, a model.
- **How it showed:** By reading: a well reader cleared the failure of another, and a store that failed was never repeated, so a failure could also stay for ever.
- **Cause:** All readers wrote one row, once, at each change.
- **Fix:** `GET /v1/sources` asks the nodes how their readers are. Only the last malformed record is stored, and that is tried until it succeeds.
- **Wrong guesses:** None.
- **Cost:** The list takes 1 s longer while a member hangs. A node of 0.2.0 does not show the failures of newer ones.
- **Test:** `KafkaSourcesIT.aFailingReaderIsShownBesideWellOnesUntilItsNodeDies`, which fails without the fix.
