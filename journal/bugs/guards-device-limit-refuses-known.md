# At the limit of devices, known devices' requests were refused
- **Found by:** the tester of the guards and limits, a model.
- **How it showed:** At the limit of devices, 7 to 12% of the requests with only a known device got a 429.
- **Cause:** That of [record-limit-refuses-other-requests](record-limit-refuses-other-requests.md).
- **Fix:** The same.
- **Wrong guesses:** None.
- **Cost:** The same.
- **Test:** `RefusalsTest.ofMergedRequestsOnlyThoseWithARefusedRowFail`. In the script no known device is refused.
