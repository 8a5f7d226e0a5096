# Open: job zones take uncounted memory once their devices are heard

- **Found by:** the developer who fixed `job-zone-dates-fill-the-heap`, a model.
- **How it showed:** By reading. A device takes about 30 bytes for each job zone that names it, from its first position on. Until then nothing is counted, so no edit is refused. It was not run to the point of filling a heap.
- **Cause:** `JobDates` and `JobList` are made when a device is first heard, and a batch of new devices is refused only after an earlier one has passed the limit.
- **Fix:** None. The catalog could count each operator's named devices and charge them to `memory` when they are saved, which needs a new field in its image.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `JobLoadTest.theJobsOfTrucksThatAreYetToBeHeardAreCountedToo`, which is expected to fail.
