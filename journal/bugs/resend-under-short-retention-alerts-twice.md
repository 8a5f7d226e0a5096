# Under a short retention, an exact resend was judged again

- **Found by:** the tester of the record of requests, a model. Release 0.4.0 has it too.
- **How it showed:** Positions were kept for 20 s. A tracker that had rebooted once sent part of its dropped track again, and its visit was logged and listed twice.
- **Cause:** `Vetting` took a position that is not saved for a new one if the run that it fits was under an hour old. That assumed that no retention is shorter.
- **Fix:** The look-up now says when that run began to come. If the store has dropped anything since then, its verdict is `UNKNOWN` and not `ABSENT`, so the position's number and time decide.
- **Not chosen:** The look-up already says when nothing is left of those times. But that goes by the device's clock, and misses a track of which only a part was dropped.
- **Cost:** A new position that has both the number and the time of a dropped one counts as a copy, as it already did after an hour. No format changes.
- **Test:** `DroppedTrackTest`, which fails without the fix.
