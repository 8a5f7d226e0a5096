# The dates of job zones fill the heap

- **Found by:** the tester of the core, a model.
- **How it showed:** 250,000 job zones of ten trucks each, with different ends, killed a node of 1,200 MB with no refusal first.
- **Cause:** Each pair of a device and a second had its own entry and its own copy of the key, on the heap and in each checkpoint. No budget counted them.
- **Fix:** `JobDates` keeps one key for a device and 8 bytes for a date. These and each device's `JobList` count towards `memory`, and an operator at that limit is refused new job zones.
- **Wrong guesses:** I first meant to keep only a device's next date, and to find the following one in the catalog. That gives other dates than version 4 did, so it could not have judged an old log.
- **Cost:** A refusal that is new. Dates and lists are counted only once their device has been heard, which is still open: see `job-zones-of-unheard-devices.md`.
- **Test:** `JobLoadTest.theEndsOfJobsTakeAFewBytesEachAndAreCounted`, and `ZoneQuotasTest` for the refusal. The script then saved all 400,000 zones.
