# One 32 kB request froze all of a node's client ports
- **Found by:** the tester of the guards and limits, a model.
- **How it showed:** After a ZIP archive of 31 MiB of blank lines under 4,000 columns, no node answered for over a minute.
- **Cause:** The reader opened ZIP archives, which HTTP did not know for packed, so it ran on the event loop. Each blank line of CSV then cost a look at every column.
- **Fix:** A ZIP archive is refused as a body of positions. A blank line costs only its own fields, which also covers MQTT and Kafka.
- **Wrong guesses:** None.
- **Cost:** None known: only zones come as KMZ.
- **Test:** `BodiesTest.aZipArchiveIsRefusedUnread` and `aBlankLineCostsNoMoreUnderAWideHeader`. In the script nobody waits.
