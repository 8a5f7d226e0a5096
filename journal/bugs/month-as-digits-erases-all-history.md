# A month in digits erases all history

- **Found by:** the tester of plain use, a model.
- **How it showed:** `erasures add van-1 --from 202603` erased February too, and exited 0.
- **Cause:** `TimeReader.boundMillis` took every number that was not a day for seconds since 1970.
- **Fix:** A bound that is a number must be a day, a day with its time, zero, or the seconds or milliseconds of a time from 2001 to 2045 that does not begin like a day. Anything else is refused, by the command line and over HTTP.
- **Wrong guesses:** None.
- **Cost:** A bound before 2001 must be written as a date.
- **Test:** `DayBoundsTest.aNumberThatIsNoPlainTimeIsRefused`, which failed without the fix.
