# The test of a cut export often had the whole export in its sockets
- **Found by:** CI.
- **How it showed:** `ConnectorsIT.anExportThatANodesDeathCutsOffFailsBehindNginx` failed now and then, because curl exited 0.
- **Cause:** The test was wrong. It relied on curl's `--limit-rate` to keep most of an 11.7 MB export in the node, but receive buffers grow to 32 MB. With the kill 0.6 s or more after the first byte, curl exited 0 in five runs of five, each time with all 150,001 lines.
- **Fix:** The reader stops at its first byte until the node is dead, and nginx's send buffer is small. In six runs of six, with the kill up to 3.3 s late, 4.5 MB had left the node and curl exited 18. The rows and the assertion are the same.
- **Wrong guesses:** That a cut export looked whole.
- **Cost:** None.
- **Test:** The same test. It fails if an answer over HTTP/1.0 has neither its length nor a reset.
