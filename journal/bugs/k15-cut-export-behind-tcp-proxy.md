# An HTTP/1.0 export that was cut could look whole behind a proxy
- **Found by:** a review of the edges that lose data, by a model.
- **How it showed:** A TCP proxy turns the reset that marks a broken answer into a clean end. Under TLS nginx itself probably does so when the node is killed (not run).
- **Cause:** HTTP/1.0 ends an answer of unknown length by closing the connection, and a part of a CSV file looks like a whole one.
- **Fix:** Over HTTP/1.0, CSV of over 64 KiB goes into a nameless file first (`StagedBody`), and is sent with its length. A failure is then an ordinary 503. JSON shows its own end, and is streamed as before. Backups have [their own fix](backup-cut-behind-proxy.md).
- **Wrong guesses:** Refusing whole exports over HTTP/1.0 breaks every download behind a default nginx. Chunks are forbidden in an answer to HTTP/1.0. Neither was built.
- **Cost:** Such an export takes disk until it is sent, and is refused if that would leave under twice the node's reserve. One that takes longer to gather than the proxy waits, 60 s for nginx, fails with the proxy's error and needs HTTP/1.1.
- **Test:** `Http10ExportTest`, which fails without the fix.
