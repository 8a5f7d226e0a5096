# `StorageIT` fails one run in ten
- **Found by:** a clean run of CI on 0.2.0.
- **How it showed:** `historySurvivesDamageAndComesBackFromABackup` found no open episode to end after its restore.
- **Cause:** `Shuttles` parked at any round, and in one round of ten every truck is outside.
- **Fix:** The trucks drive one more round in that case.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** That test itself. No limit or assertion changed.
