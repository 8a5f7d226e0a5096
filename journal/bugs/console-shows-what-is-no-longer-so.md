# The console showed erased history, lost corrected visits and ended zones unasked

- **Found by:** the tester of the console, a model.
- **How it showed:** An erased visit or track stayed on screen in other tabs, and a preview's counts still had it. A mistyped year in "Ends at" deleted a zone as of then. A visit whose start had been corrected by over ten minutes was "no longer kept". With the admin key, Malformed listed none of that key's messages.
- **Cause:** Only the list of alerts heard of erasures. A job's counts were stored once, though its shards judge again after an erasure. A visit was looked up by the time in its link. The admin key's messages are on no operator's list, and the page always named an operator.
- **Fix:** Each view of history runs through `showUnerased`, which empties it and loads it again. A preview that an erasure may have followed is counted again when it is read or applied. Visits are looked up by `episode`.
- **Not chosen:** Setting the job back to `running` at each erasure. That would refuse an apply straight after one, and judge up to 20 old previews that nobody wants.
- **Cost:** Any erasure of the operator's reloads the open view up to four times.
- **Test:** `ConsoleIT.anErasedVisitLeavesAListThatIsOpenAndWhatWasTypedStays` and the five cases after it.
