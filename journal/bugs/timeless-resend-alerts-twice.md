# A resend with no times raised its alerts twice

- **Found by:** a tester of the engine's fixes, a model.
- **How it showed:** A live tracker with `seq` and no times sent its early positions again, a few each second. That began an epoch for 40 of 400 devices.
- **Cause:** Copies are [held until their request ends](reboot-without-times-in-batches-goes-deaf.md), and each further copy put that off until they were enough for a new count.
- **Fix:** The hold counts from the first of them. One of 600 generated resends was still wrong, where six were before there was any hold. It goes on at the beat and from the last place after its device has stopped, which is how a live count that fell back looks.
- **Second fix:** A position with no time is looked up by its number and place before it completes the five that show a new count, or joins one that is held. Using the recent hashes for that failed, since ordinary positions leave none.
- **Cost:** One look-up, which reads up to a day of that device's track from the local disk.
- **Test:** `TimelessResendTest` and `ResendWithoutTimesTest`, which fail without the fixes.
