# Receivers that hang take all of a node's requests

- **Found by:** a model that read the manual and the journal.
- **How it showed:** With over 3,072 lanes that hang, other operators' webhooks wait their turn. It was not run on real nodes.
- **Cause:** All lanes share 4,096 requests, in the order in which they come.
- **Fix:** A sink whose last try failed after over 2 s needs one of 2,048 turns as well.
- **Wrong guesses:** A share for each operator does not help when thousands of operators use one receiver that hangs.
- **Cost:** A receiver that recovers is noticed later if thousands hang. Until each has failed once, the others still wait, which stays a known issue.
- **Test:** `WebhookRequestsTest.receiversThatHangTakeTurnsAndLeaveSeatsToOthers`.
