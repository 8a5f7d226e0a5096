# One operator's quota keeps all erasures waiting

- **Found by:** the tester of larger clusters, a model.
- **How it showed:** A node was cut off during a post of new devices, and that operator then filled its quota. Another operator's erasure was not done after 100 s.
- **Cause:** The rescue kept a whole file while any of its rows was refused, and every erasure waited for any such file.
- **Fix:** After each try a file has only the rows that still wait, less those that are erased. A dropped checkpoint is turned into such files. An erasure waits only for a file that has rows which it covers.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `RescueTest.rowsThatALimitRefusesWaitAndHoldUpNoErasureOfOthers`.
