# The launcher failed if `HOME` was not set
- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** `waypost` stopped with "HOME: unbound variable", even with `JAVA_HOME` set. Some service managers set no `HOME`.
- **Cause:** The list of places to look for a JDK used the variable, under `set -u`.
- **Fix:** It uses `~`, which the shell finds without it.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `ArchiveIT.runsWithoutAHomeFolder`. Its command fails without the fix.
