# No budget counted the dossiers

- **Found by:** a developer, a model, in a run with late positions for every device.
- **How it showed:** With reviews due for 316,000 devices, a node of 1,200 MB had 815 MB in use, of which 379 MB were charged. It did not die.
- **Cause:** A dossier lies among its shard's notes, and only engines were counted.
- **Fix:** Each replica adds its dossiers to their operators' memory.
- **Wrong guesses:** None.
- **Cost:** An operator is refused sooner. The dossier of a device that is not heard again stays for a day, and a refused device is not heard, which is a known issue on nodes that are nearly full of devices.
- **Test:** `OwnersChoresTest.aReviewThatIsDueCountsAsMemory`.
