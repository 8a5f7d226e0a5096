# An operator whose work is metered gets less than its share on a slow machine
- **Found by:** a run of CI.
- **How it showed:** `AbuseIT` with 50,000 zones saved after their devices passed in 1,173 s of its 1,200, at 130,000 pairs a second. The meter allows about 150,000.
- **Cause:** An entry's allowance counted at most 200 ms, and the rest of a slower entry's time was lost. Each device of that test takes longer than that.
- **Fix:** `Allowances` makes up to a second good in the next entries, none of which is larger than before.
- **Wrong guesses:** The day's changes to `Edits` were suspected first. They charge the meter nothing new.
- **Cost:** After an idle second, a shard gives five full turns in a row where it gave one.
- **Test:** `AllowancesTest`, which fails without the fix.
