# Live HTTP posts queued as backlog behind an upload, and lost their alerts
- **Found by:** the tester of the clients' record, a model.
- **How it showed:** Beside its own upload of old positions, an operator's live posts took 5 to 7.5 s, and 800 to 1,600 of 7,200 alerts were never logged.
- **Cause:** An unread body was taken for the same kind as the operator's last rows on any connection. Backlog's delay stands no live waits. Once read, live rows also shared a lane with the upload.
- **Fix:** The first 16 KiB of a body are read before it asks for credit, and it is backlog only if they hold nothing else. Requests are merged by operator and kind. A live row among backlog counts as a live delay, and a batch's kind follows all its rows, not the first eight. A 429 for lack of memory for requests stands waits too.
- **Wrong guesses:** Remembering the kind by connection, which a pool of connections defeats. It was not built. My first version also dated small bodies in the future, so that their delay never counted: a test caught it.
- **Cost:** A body's head is parsed twice: 512 bytes if it is live, and up to 64 KiB if not.
- **Test:** `BodiesTest.livePostsPassTheBacklogThatWaitsForCredit` and `liveRowsAmongBacklogAreALiveDelay`. The script is right.
