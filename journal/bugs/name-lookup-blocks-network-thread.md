# A slow lookup of a host name stops a node's heartbeats

- **Found by:** a lead from reading the code, by a model.
- **How it showed:** While the system looked up one peer's name, its network thread ran nothing else. One thread carries the heartbeats and votes of all shards.
- **Cause:** Netty's default resolver asks the system on the thread that connects.
- **Fix:** `Names` asks the system on other threads.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `LinkTest.aSlowLookupOfANameLeavesTheNetworkThreadFree`, which fails if the lookup is made in place.
