# A new node at a removed node's address joins a cluster that it does not name

- **Found by:** the developer who fixed [the same with `--restore`](again-restore-joins-live-cluster.md), a model.
- **How it showed:** Started with an empty folder, the same secret and no `--join`, it became a member of the cluster whose nodes still named that address.
- **Cause:** A new node followed any heartbeat, and a cluster sends those to all of its join addresses.
- **Fix:** A new node follows a cluster outside its `--join` only if that has a member at its address. Otherwise it goes by its `--join` or `--restore`. With neither it stops, and gives the option for each choice.
- **Wrong guesses:** Founding a cluster at once, as a node with no `--join` does elsewhere. A first node that was removed and replaced, with its usual command, would then [found a rival](ops-wiped-first-node-founds-second-cluster.md) where senders and wiped members still call.
- **Cost:** Such a node needs a `--join`.
- **Test:** `MembershipTest.aNewNodeAtARemovedNodesAddressJoinsOnlyIfAsked`, which fails without the fix.
