# A Kafka source that is added again for another operator skips the rows that a limit had left
- **Found by:** a tester, a model, as a lead.
- **How it showed:** A source was removed while a new van was refused, and added with the same group and another `--operator`. The van's five waiting records were committed, and saved for nobody. With the same operator, or a new group, nothing was skipped.
- **Cause:** The note beside the offset names the devices that are owed, and says that all else is saved. Under another operator or format the same records are other devices' rows.
- **Fix:** The note also has the source's operator and format. A reader with others takes all from the committed offset.
- **Wrong guesses:** None.
- **Cost:** That reader also saves again, under the new settings, the rows beyond the offset that had been saved.
- **Test:** `KafkaPlaceTest.aSourceThatNowReadsRecordsAsOtherDevicesRowsSkipsNoneThatWereLeft`, which fails without the fix.
