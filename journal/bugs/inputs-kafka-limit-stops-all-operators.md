# One device over a limit stopped a Kafka source for everyone
- **Found by:** the tester of the ways in, a model.
- **How it showed:** After one record of a new van, nothing more was saved for any operator, and no failure was shown.
- **Cause:** The reader sent the same mixed batch again without end.
- **Fix:** `KafkaSaver` submits each operator's rows apart, and after a refusal each device's. `KafkaPlace` leaves a refused device's rows in Kafka, tries its first row every 3 s, and reads the partition again for those rows once that is taken. The committed offset stays before them, and its metadata says what is saved beyond. The limit shows as the `failure`. A full spool is treated alike.
- **Wrong guesses:** None. Passing the rows over would have lost them.
- **Cost:** The group's lag grows while any device is refused. A partition's live records wait while it is read again. Beyond 50,000 refused devices for each reader, all of that operator's rows in the partition wait. More than some 60 in a partition [needed a further fix](kafka-many-refused-devices-repeat-rows.md).
- **Test:** `KafkaSourcesIT.aDeviceOverALimitStopsNoOtherAndLosesNothing`, which fails without the fix, and `KafkaPlaceTest`. The script is right.
