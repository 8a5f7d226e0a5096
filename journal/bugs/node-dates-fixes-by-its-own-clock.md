# A node with a wrong clock misdated fixes, and took live positions for backlog
- **Found by:** a developer, a model, as a lead; reproduced by another.
- **How it showed:** Through a node whose clock was an hour fast, an OsmAnd fix with neither time nor `seq` was stored an hour ahead. By the code, such a node also counted every live position as backlog, so that its delay did not stand the waits as live delay does, and showed a sink's lag an hour too long.
- **Cause:** These three went by the node's own clock, where stamps, edits and cursors go by the majority's.
- **Fix:** They take the time that zone reads use (`Catalog.likelyMillis`): the node's own, unless the catalog's replicas find it over 2 s out.
- **Wrong guesses:** That expiry could lose history so. It goes by the earlier of the node's clock and the log's, so a slow clock only keeps history longer, by its error. That stays.
- **Cost:** Two more readings of the clock for each batch.
- **Test:** `OsmAndTest.aNodeWhoseClockIsFastGoesByTheClusters`, which fails without the fix.
