# A node whose own calls failed could not tell what it held up
- **Found by:** the developer who fixed the waits, a model, by reading.
- **How it showed:** Only in a test. Such a node answers the others, so it is no outage to them, and it holds each request for 5 s.
- **Cause:** Word of a delay travelled only in calls that the delayed node makes.
- **Fix:** When none of its word has been answered for 0.5 s, a node gives it in answer to its neighbours' pings.
- **Wrong guesses:** None.
- **Cost:** Word comes up to a second later that way, and lasts 1.2 s longer.
- **Test:** `GossipTest.aNodeWhoseCallsDoNotGetOutTellsThoseWhoAsk`.
