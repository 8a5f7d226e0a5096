# A revoked key works on a node that is cut off from the control group

- **Found by:** the tester of the bugs that had only been read, a model.
- **How it showed:** It read live places for up to 39 s after its revocation was confirmed.
- **Cause:** The node tried one dead link after another, at 7 s each, before it asked a node that it could reach.
- **Fix:** A revocation is passed to silent nodes by way of the others before it is confirmed. A node whose poll has failed also asks eight members each second.
- **Wrong guesses:** None.
- **Cost:** Up to eight calls a second from each node while the control group is down. A node that was cut off from all others can still take seconds to hear of it once a link is back.
- **Test:** `NewsInReachTest.aChangeSpreadsToANodeThatCannotAskTheControlGroup`. The script is right.
