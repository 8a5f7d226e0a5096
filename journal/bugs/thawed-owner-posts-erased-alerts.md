# A node that thaws posts erased alerts

- **Found by:** the tester of larger clusters, a model.
- **How it showed:** A node froze while a webhook's alerts waited, and their devices were erased. When it thawed it posted some of them.
- **Cause:** A lane went on trying until the news came that it had been deposed.
- **Fix:** Before each request, `OwnerLease` requires that a majority has confirmed the owner within 0.5 s, which is less than any election takes.
- **Wrong guesses:** None.
- **Cost:** An alert after a quiet half second waits for one round trip between nodes. A request that is already on its way when a node freezes still arrives.
- **Test:** `PageDeliveryTest.anOwnerThatWasFrozenSendsNothingUntilItKnowsThatItStillIsOne`. The script then saw no erased alert in its five tries.
