# One operator's malformed files held up all other uploads, and got answers of 200 MB
- **Found by:** the tester of the guards and limits, a model.
- **How it showed:** Three files of 30 kB, each 31 MiB of malformed rows, made another operator's one position wait 20 s. With many cores they ran a node out of memory.
- **Cause:** The parsers had one queue and a thread for every two cores, whatever the heap. The list of malformed lines had no bound.
- **Fix:** Bodies that unpack to over 1 MiB have threads apart, one for each 512 MiB of heap at most, at which operators take turns. One whose client has gone is not parsed. A file that is malformed in over 100,000 places is refused whole. A body that brings under 4 KiB in a minute gets a 408.
- **Wrong guesses:** None.
- **Cost:** Such a file was saved in part by 0.2.0, and now gets a 400.
- **Test:** `BodiesTest.aFileThatIsMalformedAllOverIsRefusedInFewWords`, `heavyBodiesHoldUpNoLightOneAndTheirWaitIsOurDelay` and `aBodyThatStandsStillIsRefused`. In the script the other operator waits 0 s.
