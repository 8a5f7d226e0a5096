# Webhooks whose receivers are down fill the heap

- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** 160 batched webhooks with 100,000 alerts waiting for each killed a node of 3 GB after a restart, and again at each start.
- **Cause:** Each lane held a decoded page of 8,000 alerts and its bodies through all its tries, and nothing bounded the sum.
- **Fix:** A lane holds a page only during a try, and takes its size from `PageRoom`. See `../pages-of-sinks.md`.
- **Wrong guesses:** None.
- **Cost:** Pages are read again for each try, and get smaller when many sinks are behind. A batch that is tried again may be regrouped.
- **Test:** `PageDeliveryTest.lanesWhoseReceiverHangsHoldNoMoreThanTheRoom`. In the script the node then started and served.
