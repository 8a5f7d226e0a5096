# Open: `replay` of a cluster's exports gives no alerts for rows with `server_time`, and none for a retirement
- **Found by:** the tester of files and zones, a model.
- **How it showed:** The cluster logged enter, linger and exit, and the replay gave no alert. A retired truck's visit stayed open in the replay.
- **Cause:** The archive keeps a sender's `received_at` in place of the arrival at the cluster, and `EditHistory` orders rows among edits by it. Neither export says that a device was retired.
- **Fix:** None yet, and none was tried. Keeping both times needs a new format of segment. Retirements are in the alert log, but in neither file that `replay` reads.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** None yet.
