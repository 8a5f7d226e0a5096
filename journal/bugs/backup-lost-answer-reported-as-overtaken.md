# A backup whose last answer is lost reports that another overtook it

- **Found by:** the tester of the operator's tools, a model. A reader of other stores' bug reports, a model, found that some answer 412 to a quoted ETag.
- **How it showed:** The only backup failed with "another backup finished meanwhile", although it was saved, and `--every` exited.
- **Cause:** The SDK repeats the conditional PUT, and is refused for its own first try. Every 412 was taken for another writer.
- **Fix:** After a refusal or a failure the list is read back, and counts as saved if it has our bytes. If the store refuses a tag that it still shows, the PUT is tried without the quotes.
- **Cost:** Up to four more requests after a refusal. No store that matches only bare tags has been tried, just a proxy that acts as one.
- **Test:** `FailingStoreTest.aReplacementWhoseAnswersAreLostIsKnownToBeOurs` and `aStoreThatMatchesOnlyBareTagsTakesASecondList`.
