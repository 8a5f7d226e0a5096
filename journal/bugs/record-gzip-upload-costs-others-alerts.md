# One operator's gzipped upload cost another its alerts
- **Found by:** the tester of the clients' record, a model.
- **How it showed:** Small gzipped posts waited up to 11 s behind another operator's upload, and 800 of 1,800 alerts were never logged.
- **Cause:** Every packed body went into one first-come queue for the parsers. Credit counted packed bytes, and a small body's time in that queue was in no report.
- **Fix:** A body that unpacks to 64 KiB or less is parsed at once. Others take turns by operator in `Parsers`. Credit goes by the unpacked size that the head suggests. Every request counts as our delay from its arrival, as one time through all queues.
- **Wrong guesses:** None.
- **Cost:** A small packed body is unpacked up to three times.
- **Test:** `BodiesTest.heavyBodiesHoldUpNoLightOneAndTheirWaitIsOurDelay`. The script is right.
