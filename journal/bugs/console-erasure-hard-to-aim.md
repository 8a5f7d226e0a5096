# The console could not find some devices to erase, and did not name the period
- **Found by:** a tester of the console, a model, in Chromium.
- **How it showed:** A retired or imported device was not found by its id. The question before an erasure named no times, and a change of clock emptied the form.
- **Cause:** Only live devices were asked for, and the form was no view of its own.
- **Fix:** Search and the page of visits also look for a device's history. The question gives both times with their offset. A change of clock keeps what was typed.
- **Wrong guesses:** None.
- **Cost:** A search for anything but a live device's id also looks through history.
- **Test:** `ConsoleIT.anImportedDeviceIsFoundAndTheQuestionNamesThePeriodToErase`.
