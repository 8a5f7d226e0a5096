# Live rows behind backlog in one request did not count as a live delay
- **Found by:** a developer, a model, by reading.
- **How it showed:** A body that began with 16 KiB of backlog waited for credit, and its operator's waits ran on though live rows followed.
- **Cause:** The head of a body was taken for all of it. A last line with no line end was not looked at either.
- **Fix:** A body queues by its head as before, but is a live delay until its rows have been parsed, unless the head is all of it (`Credit.Grant.partlyUnseen`).
- **Wrong guesses:** None.
- **Cost:** While an HTTP upload of over 16 KiB of backlog waits for credit, its own operator's waits are lengthened. With the admin key and no operator named, those of all operators that come through gateways are.
- **Test:** `BodiesTest.liveRowsBehindBacklogAreALiveDelayWhileTheyWaitForCredit`, which fails without the fix.
