# A KMZ within a KMZ, or a cut one that is joined to a whole one, is dropped
- **Found by:** a tester, a model, as a lead.
- **How it showed:** The import succeeded with no warning, and lacked that archive's zones.
- **Cause:** Only entries named `.kml` were read. An archive with no closing record passed for padding after the one before it.
- **Fix:** Inner archives are read after the layers of the outer one. A ZIP record after an archive's end gets the file refused.
- **Wrong guesses:** Refusing the file for a bad zone in an inner archive. The tester of this fix, a model, showed that a pin or a model there then stopped an import that 0.2.0 made. It is skipped with a warning (`aPinInAnInnerKmzCostsOnlyItself`).
- **Cost:** An inner KMZ counts against the 32 MiB of KML, images and all, and a damaged one gets the file refused.
- **Test:** `JoinedInputTest.aKmzWithinAKmzIsReadAfterItsOwnLayers` and `aJoinedKmzThatIsCutIsRefused`, which fail without the fix.
