# `/v1/settled` went on counting a few devices

- **Found by:** a model that read the manual and the journal.
- **How it showed:** For up to 21 minutes after `bench platform` had stopped, and the count rose again late. A small case was suspected too: one request with 200 garbled positions after four outages.
- **Cause:** Two things were shown at a smaller scale. Slow devices have long waits by the rules: of 240,000 devices in the engine alone, 129 waited after five minutes, 2 after six and none after seven. And one waiting device hid all of its shard's reviews, and kept them from being hurried, so a count of 4 rose to 225. That these explain the large runs is an inference, since those were not repeated.
- **Fix:** The count includes reviews from the start, and hurries them at once. The small case now waits 61 to 66 s and not 450 s, through a change of version 5 that was not traced.
- **Wrong guesses:** A review that never ends was suspected. None was seen.
- **Cost:** A client that polls `settled` under load has its operator's reviews done without being spared. A device with a wait and a review counts twice. `bench` used to give up after nine minutes, before the last rightful wait of a large fleet. It now gives slow devices the 15 minutes that the rules allow besides, which was not run at that scale.
- **Test:** `OwnersChoresTest.aDeviceThatWaitsDoesNotHideAnothersReview`.
