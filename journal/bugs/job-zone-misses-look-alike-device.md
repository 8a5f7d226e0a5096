# A job zone missed a device that a file had respelled
- **Found by:** the tester of plain use, a model.
- **How it showed:** An id had a no-break space in both files. The job never fired.
- **Cause:** Positions from a file get the usual spelling, and `only_devices` and `--device` did not.
- **Fix:** A file of zones and a sink's `--device` save both spellings. Commands that read take the usual one if only that is known, and an erasure is then refused.
- **Wrong guesses:** None. Asking the cluster which spelling it knows would not do for a job, whose truck may first report later, from a tracker or from a file.
- **Cost:** Such a zone lists two ids for one device, and applies to both if an operator has two devices that look the same.
- **Test:** `OnlyDevicesTest` and `TypedDeviceTest`.
