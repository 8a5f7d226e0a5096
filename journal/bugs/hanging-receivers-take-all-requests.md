# Receivers that hang take all of a node's requests

- **Found by:** a model that read the manual and the journal.
- **How it showed:** With over 3,072 lanes that hang, other operators' webhooks wait their turn. It was not run on real nodes.
- **Cause:** All lanes share 4,096 requests, in the order in which they come.
- **Fix:** A sink whose last try failed after over 2 s needs one of 2,048 turns as well. That helps only once each has failed. So receivers also take turns, by host and port, and the last 1,024 requests are only for those that have fewer open than a quarter of what is free.
- **Wrong guesses:** A share for each operator does not help when thousands of operators use one receiver that hangs. The last 1,024 at first went only to receivers with under four open, and a tester, a model, showed that this throttled a busy and sound one.
- **Cost:** A receiver that recovers is noticed later if thousands hang. One receiver gets 3,072 requests at most. Hundreds of receivers that hang at once still take all until each has failed, which stays a known issue: each request needs a file descriptor, and to end one before its 15 s would repeat the alerts of a receiver that is only slow.
- **Test:** `WebhookRequestsTest.receiversThatHangTakeTurnsAndLeaveSeatsToOthers` and `OpenRequestsTest`, which has the expected failure too.
