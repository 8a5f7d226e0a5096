# An HTTP/1.0 export that is cut can look whole behind a TCP proxy (open)

- **Found by:** a review of the edges that lose data, by a model.
- **How it showed:** A TCP proxy turns the reset that marks a broken answer into a clean end. Under TLS nginx itself probably does so when the node is killed (not run).
- **Cause:** HTTP/1.0 ends an answer of unknown length by closing the connection.
- **Fix:** None for these two cases. HTTP/1.1 is not affected, nor is a failure of a running node under TLS.
- **Wrong guesses:** Three cures were weighed and not built. Writing the export to disk first gives it a length, but nginx gives up after 60 s without a byte, and the node needs room for it. Refusing whole exports over HTTP/1.0 breaks every download behind a default nginx. Chunks are forbidden in an answer to HTTP/1.0, and would garble it for a client that does not know them.
- **Cost:** None.
- **Test:** `Http10ExportTest.anExportThatIsCutShowsItInItsBytes` shows the bug.
