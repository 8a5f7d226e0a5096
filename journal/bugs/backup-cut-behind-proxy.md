# A backup that is cut behind nginx replaces the good one

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** A node was killed behind nginx while it sent the catalog. The command exited with 0, having saved 2.7 of 26.8 MB and deleted the earlier backup. A restore never served.
- **Cause:** nginx speaks HTTP/1.0 to the node, and under TLS or through a TCP proxy it takes a broken answer for a whole one. The command computed the checksums of the catalog and of each shard's state from whatever arrived.
- **Fix:** Over HTTP/1.0 a backup's files are put together on disk and sent with their length, as [CSV is](k15-cut-export-behind-tcp-proxy.md).
- **Wrong guesses:** That fix took backups to show their own end. Only segments do.
- **Cost:** That of such an export: over HTTP/1.0, a catalog that takes longer to gather than the proxy waits fails, and needs HTTP/1.1.
- **Test:** `BackupTest.overHttp10TheFilesThatDoNotShowTheirEndComeWithTheirLength`, which fails without the fix.
