# An outage of the archive holds up a device's live alerts

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** While the store was down, a tracker with no `seq` repeated six archived positions. Its live enter and exit came only once the store was back.
- **Cause:** The repeats are looked up in the saved track. `Recaller` puts a look-up off at each failure, and later positions wait for it, for up to 15 minutes.
- **Fix:** Open. Nothing has been tried. Going on without the answer risks a wrong alert where there is now a late one.
- **Test:** None yet.
