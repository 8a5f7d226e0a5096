# A receiver that is down takes the requests of its operator's other webhook

- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** Beside a webhook that got 503s, a healthy one had 12 requests open of 128, and its alerts came 39 s late.
- **Cause:** Spare senders kept their places while they slept between tries, and each lane took as many as the whole sink could use.
- **Fix:** Only the lane sleeps, after its senders have ended. One sink has no more spare senders than its concurrency.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `PageDeliveryTest.aReceiverThatIsDownLeavesItsOperatorsOtherSinkAllItsRequests`. It cannot run on the old interface, so only the script was seen to fail. In the script the last alert was then 0.1 s late.
