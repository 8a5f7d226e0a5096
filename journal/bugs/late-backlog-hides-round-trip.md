# A late backlog could not split a stay, or add a second visit
- **Found by:** a tester, a model.
- **How it showed:** through Traccar, a buffer came 8 s after the live position, and a van was billed at its depot and at a customer at once. Passes within a small gap, visits from before a device was first heard, and a stay that only the margin held together were wrong likewise. When an amendment did move a visit into another month, nothing said so.
- **Cause:** visits were only read from alerts, and the log's order forbids those alerts.
- **Fix:** [reviews](../correcting-visits.md), versions, and the feed of changes.
- **Wrong guesses:** in that entry.
- **Cost:** in that entry.
- **Test:** `CorrectionTest`, most of which fails with reviews switched off, and `CorrectedVisitsIT`.
