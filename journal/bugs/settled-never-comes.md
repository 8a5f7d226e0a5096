# Open: `/v1/settled` goes on counting a few devices

- **Found by:** a model that read the manual and the journal.
- **How it showed:** For up to 21 minutes after `bench platform` had stopped. A small case was suspected: one request with 200 garbled positions after four outages.
- **Cause:** Not found for the large runs.
- **Fix:** None was made for it. In the engine alone, the small case waited about 450 s before the changes of version 5, and waits 61 to 66 s after them. Which change did that was not traced, and the large runs were not repeated.
- **Wrong guesses:** None yet.
- **Cost:** None.
- **Test:** None.
