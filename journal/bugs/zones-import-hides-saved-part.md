# A large zone import that is refused part way does not say what it saved
- **Found by:** a model, by reading the code.
- **How it showed:** A file of over 30 MiB met the `zones` quota. The command printed the refusal alone, as for a small file of which nothing is saved, though its first edits were in force.
- **Cause:** `ZoneUpload` threw the first failure, and did not wait for the request that overlapped it.
- **Fix:** It waits for every request that it has sent, and says how many zones were saved, and how many are in doubt because the cluster did not answer. A failed `--reclassify` says that the zones are saved.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `ZoneUploadTest.aRefusalSaysHowMuchOfTheFileWasSaved` and the two after it, which fail without the fix.
