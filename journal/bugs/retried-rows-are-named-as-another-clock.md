# Two rows that came again were put into an outage, and the track was named
This is open.
- **Found by:** a sweep of `TogetherIT`'s trucks with no `seq` through one engine, with stalls and repeated requests. It showed in 1 of 2,700 trips in which one request in eight came twice.
- **How it showed:** A request of two rows came again after the next had been judged. The truck later had an outage, and was named for a fault of its clock over nearly three minutes.
- **Cause:** Traced only in part. The copies were not dropped. They were counted as late, and placed in a hole that their times do not fit, as rows of a clock that was set back would be. Reading that backlog then showed a step back, which is rightly named. Release 0.5.0 counts the same rows as late, and names nothing.
- **What to try:** Find out why `Intake.take` does not settle them as copies, by their hashes or by a look-up. Whether the misplaced rows can raise a late alert has not been checked.
- **Test:** `UnevenArrivalsTest.norDoesARequestThatComesAgainBeforeAnOutage`, which is expected to fail.
