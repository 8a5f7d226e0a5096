# An export of zones that was cut behind a proxy could look whole
- **Found by:** a developer, a model, while fixing the same for backups.
- **How it showed:** Over HTTP/1.0 the answer had no length, so a proxy could pass on a cut as a clean end. One at the end of a line leaves valid NDJSON.
- **Cause:** Only CSV was put together on disk first.
- **Fix:** So is `GET /v1/zones`. The other long answers of the API are one JSON object each, which shows a cut.
- **Wrong guesses:** None.
- **Cost:** Over HTTP/1.0, an export of over 64 KiB begins only once it is complete, and needs room on the disk.
- **Test:** `HttpApiIT.aLongExportOfZonesHasItsLengthOverHttp10`, which fails without the fix.
