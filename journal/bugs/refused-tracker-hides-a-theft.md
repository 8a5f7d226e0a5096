# A refused tracker hid its operator's silences

- **Found by:** the model that mended [the opposite bug](refusal-at-a-limit-raises-false-silent.md), by reading, and then with a script of its own on one node of 0.6.0.
- **How it showed:** Twenty trackers posted by themselves, and five new ones kept being refused for the limit of devices. One of the twenty fell silent, with a limit of 10 s, and had raised nothing after 25. A first try passed, with one new tracker and all others on one beat.
- **Cause:** A node merges requests into one batch. A shard that refused a batch with a known device in it put off every `silent` of that operator, though the node sent that device's row again at once.
- **Fix:** Under rules 7 the shard does so only for a named sender, whose batches wait for each other. For the others, the node that read the rows reports whom the refusal holds up.
- **Cost:** None.
- **Test:** `RefusalsTest`.
