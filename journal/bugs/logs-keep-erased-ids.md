# The node's log keeps an erased device's id

- **Found by:** a reader of the manual and the journal, a model.
- **How it showed:** Lines about reviews, recomputations and look-ups named the device. A line about a malformed message named its sender, and its cause could quote a coordinate.
- **Cause:** The log goes to standard error, where no erasure can follow.
- **Fix:** Those lines name only the operator. The API still names the device, as unjudged or in the list of malformed messages.
- **Cost:** It is harder to find the device behind a bug in a review.
- **Test:** `NodeLogTest`, which fails without the fix. It covers only malformed messages.
