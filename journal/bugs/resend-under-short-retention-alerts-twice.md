# Under a short retention, an exact resend was judged again

- **Found by:** the tester of the record of requests, a model.
- **How it showed:** Positions were kept for 20 s. A tracker that had rebooted once sent part of its dropped track again, and its visit was logged and listed twice.
- **Cause:** `Vetting.clears` takes a position that is not saved for a new one if its run is under an hour old. That assumes that no retention is shorter.
- **Fix:** None yet.
- **Test:** `DroppedTrackTest`, whose case is expected to fail.
