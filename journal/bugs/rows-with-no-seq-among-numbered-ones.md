# A row with no `seq` among numbered ones was never judged

- **Found by:** a model that tested 0.6.0, on a real node.
- **How it showed:** A van numbered its reports but not its events. An event that was its only position in a dock gave no alert and no visit, and nothing was named.
- **Cause:** The row's time stood in for its `seq`, which then passed for one wild number.
- **Fix:** The first such row has the device ordered by time, as a counter that sticks does. Held runs that lie after it keep their waits. The counter is used again once it has risen 32 times with no such row between.
- **Not taken:** Lending the row the number before it. An episode's id derives from the number that opened it, so two events in a row could have given one id to two stays.
- **What it gains:** In the gate's trips with 7% of rows unnumbered, 481 of about 990 timely ones had wrong alerts, and none has. Of those with a poor link, 244 were wrong or named, and 31 are.
- **Cost:** Each change between number and time is an epoch. Meanwhile the device takes the slow path, and has the waits of one with no `seq`.
- **Open:** An unnumbered row that comes after the next numbered one has been judged is late, since no number showed that it was missing. Where late positions lie on both sides of a change, the search can still misplace them.
- **Test:** `SoundOrderTest.aRowWithNoSeqAmongNumberedOnesIsJudged`, and the known bug after it.
