# A Kafka source whose reading node died was never read again
- **Found by:** the tester of the ways in, a model.
- **How it showed:** With `--consumers 1`, nothing was saved for 2 minutes after the kill, and no failure was shown.
- **Cause:** Readers were chosen among the members, whether or not they ran.
- **Fix:** Each node asks those that rank before it whether they read (`KafkaReaders`), and takes the place of one that is silent or failing.
- **Wrong guesses:** None.
- **Cost:** Two small calls a second from each node to each reader. While a source fails, or nodes of 0.2.0 remain, more nodes than `--consumers` try it.
- **Test:** `KafkaSourcesIT.theOnlyReaderIsReplacedWhenItDies`, which fails without the fix. The script is right. It had all records 7 s after the kill.
