# Open: a tracker with no times that restarts onto used numbers is not heard

- **Found by:** a model that tested the fixes of order and reviews. Release 0.6.0 has it too.
- **Steps:** Start one node with default settings, and save a yard from longitude 20.0181 to 20.0241 and latitude 50 to 50.01. A van at latitude 50.005 posts one position a second with no `time`, from longitude 20 eastwards in steps of 0.0003. The first 50 have `seq` 1 to 50. After a pause of 10 s it drives on from the last place, through the yard and out, with `seq` 9 to 48. Read the alerts.
- **How it showed:** No alert is logged, and nothing is named. The van is not heard until it passes its old number. If it is first heard again at `seq` 1, both alerts come. In `replay`, 193 of 998 generated trips with no times and one restart lost alerts, all unnamed.
- **Cause, inferred:** Rows with no time and a used number are dropped as copies though their places differ, unless they begin a count or come in turn. A counter that resumes from a saved value meets the same.
- **Fix:** None yet.
- **Test:** `SoundOrderTest.alsoAtOneThatItHasUsed` is marked as a known bug. `andWhenItCountsThemAgainFromOne` is its control.
