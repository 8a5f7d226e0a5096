# Zones and devices named `.` or `..` cannot be addressed, or another is
- **Found by:** a tester of the fixes to files and zones, a model.
- **How it showed:** `DELETE /v1/zones/%2e/pending` deleted the zone named `pending`.
- **Cause:** The router, and Java's `URI.resolve`, take dots out of a path.
- **Fix:** A path under `/v1/` with such a segment is routed as it stands, and the client sends the dots escaped. A browser cannot send them, so the console says so.
- **Wrong guesses:** None.
- **Cost:** A path with `/./` in it that was meant to be normalised gets a 404.
- **Test:** `ZonesIT.anIdMayBeOneDotOrTwo`, which fails without the fix.
