# An undated delete stores up to 1.8 MB past `zone_bytes`
- **Found by:** the tester of the guards and limits, a model.
- **How it showed:** 100 deletes took 150 MB under a limit of 100 kB.
- **Cause:** Deletes are free of the quota, and kept their properties. A request could also delete one zone any number of times for nothing.
- **Fix:** An undated delete drops properties of over 256 characters, with a warning. Only a zone's first delete in a request is free. A node's edits that might pass a quota together take turns (`ZoneQuotas`).
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `RepeatedImportTest.deletionsThatNoQuotaRefusesTakeLittleRoom`; `RetriedWritesIT.requestsThatComeTogetherPassNoLimit`. The script is right afterwards.
