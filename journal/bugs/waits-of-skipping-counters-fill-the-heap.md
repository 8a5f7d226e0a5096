# Waiting for hidden gaps in counters filled the heap

- **Found by:** CI, before the change was released.
- **How it showed:** In `AbuseIT`, 50,000 counters that skip by chance were refused for memory, with 466,000 positions held on a node and 1.6 million outages remembered.
- **Cause:** There were two. A step that seemed to be a gap never counted as an interval, so after one short interval every step was an outage, and a device held 70 positions. And the positions were a recording, whose waits stand still while backlog is refused, which the held positions then prolonged.
- **Fix:** Each step of a counter that skips unevenly counts as an interval, which leaves six positions held. A recording does not [wait for hidden gaps](../waiting-for-hidden-gaps.md).
- **Wrong guesses:** The wait was first undone for all counters. With only the first cause mended, the test had not sent its rounds after ten minutes, and a node held a million runs.
- **Cost:** A position of such a recording that is overtaken by the next is late, as in release 0.4.0.
- **Test:** `AbuseIT.fiftyThousandCountersThatSkip` and `HiddenGapTest`.
