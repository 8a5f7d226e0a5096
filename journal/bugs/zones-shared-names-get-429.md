# A large import with shared names is refused for ever
- **Found by:** a tester of the fixes to files and zones, a model.
- **How it showed:** On a node with a heap of 1 GB, a post of 600,000 circles in pairs of one name got 429, and `zones import` of them in another order had not ended after two minutes.
- **Cause:** `NamedZones` held 200 bytes for each shared name and 400 for each row in doubt, which passed the operator's share of memory.
- **Fix:** New and unchanged rows cost a hash each. `zones import` leaves room in each request for its rows in doubt. One post of hundreds of thousands of such rows can still pass a small node's share, and then gets a 413 that says to send parts.
- **Wrong guesses:** None.
- **Cost:** More requests for a file of shared names.
- **Test:** `ZoneUploadTest.aRequestLeavesRoomForWhatANodeNeedsToMatchSharedNames`, which fails without the fix. The large post was repeated on a node, and has no test.
