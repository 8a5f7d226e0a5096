# After a slow restore, `cluster up` writes the wrong admin key

- **Found by:** a review of the code, by a model.
- **How it showed:** Not seen on real processes.
- **Cause:** A node counted as started after 15 s with only its peer port open. It writes the backup's admin key just before it serves.
- **Fix:** That shortcut is only for a node that knows no cluster yet. A restore may take any time.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `LocalClusterTest.aNodeThatIsStillRestoringDoesNotCountAsStarted`, which fails without the fix.
