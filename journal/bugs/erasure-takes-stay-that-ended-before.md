# An erasure takes a stay that had ended before its period

- **Found by:** a tester of this change, a model.
- **How it showed:** A period was erased before the van had sent its backlog. A visit from hours earlier lost its enter. The twin test showed the same.
- **Cause:** An open stay was taken to last for ever.
- **Fix:** A stay that was last seen before the period stays until a position shows whether it reached it.
- **Wrong guesses:** Hiding it meanwhile [lost its delivery](erasure-loses-enter-of-spared-stay.md).
- **Cost:** None.
- **Test:** `ErasureTwinTest`, which fails without the fix.
