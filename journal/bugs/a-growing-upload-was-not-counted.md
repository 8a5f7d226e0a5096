# The last rows of an upload could go uncounted

- **Found by:** `MeterTest`, once a change to ordering sent one of its stories another way.
- **How it showed:** An engine counted 66 held positions for an operator, and 67 after a restore.
- **Cause:** A device is counted again only if its ledger has been asked for. `SteadyUpload` keeps the ledger, so rows that it held after a count, in the same tick, were missed until the device's next position or wait.
- **Fix:** It asks for the ledger for each row that it holds.
- **Test:** `MeterTest.meteredReplicasAgreeAcrossRestartsAndRetirements`, seed 4.
