# A backlog that was two days late was taken for a restart

- **Found by:** the developer of the visits, a model, with `TwinsTest`.
- **How it showed:** A van with a sound `seq` and clock sent the 15 positions of an outage two days later. A short round trip among them began a new `epoch`, with ordinary alerts, and the start of the van's open stay moved back by two days. That befell 9 of 600 generated vans.
- **Cause:** After a day the engine forgets an outage, so such positions are looked up in the saved track. One that lies far from its saved neighbours counts as new, of another clock. But the backlog is saved too, so the neighbours were its own positions on either side of the round trip.
- **Fix:** Positions that are in question together show no earlier track. They are now found to be absent from it, and a review adds what they show.
- **Wrong guesses:** The costs of the search for an order were blamed, and the bug was thought to have gone with that of a late round trip. Eight hand-made trips passed before a generator found one.
- **Cost:** None was found. The look-up's answers are logged, so no logged decision changes.
- **Test:** `ForgottenOutageTest`, which fails without the fix.
