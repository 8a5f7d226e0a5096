# The recipes replaced the admin key, and billed months in UTC

- **Found by:** a model that tested 0.6.0, by following the manual.
- **How it showed:** After the invoice's recipe, the dock's was refused. The invoice's months began at midnight UTC, for a site in Warsaw.
- **Cause:** Five examples exported an operator's key as `WAYPOST_KEY`. The invoice gave no `--timezone`.
- **Fix:** They name their operator and keep the key, and the invoice names its time zone.
- **Test:** `WaysInIT` runs each page, but none after another.
