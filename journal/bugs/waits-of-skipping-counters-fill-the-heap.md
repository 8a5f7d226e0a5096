# Waiting for hidden gaps in counters filled the heap

- **Found by:** CI, before the change was released.
- **How it showed:** In `AbuseIT`, 50,000 counters that skip by chance were refused for memory part of the way, and were still refused a quarter of an hour later, with nothing held.
- **Cause:** [Waiting for hidden gaps](../waiting-for-hidden-gaps.md) held their positions: 466,000 on a node after 90 s, where earlier builds held a few thousand at that point. The heap then had 1.6 million remembered outages, so each step seems to have become one.
- **Fix:** That wait is undone for devices with a `seq`. A sender that is refused for good is worse than the rare late alerts that it had cured, whose two seeds are expected failures again. Why the positions stayed held was not traced. That remembered outages can keep an operator at its limit of memory is not mended.
- **Wrong guesses:** New accounting of memory was suspected too. Four builds side by side showed which change it was.
- **Cost:** Wrong sound trips went from 9 to 60 in 20,000, on different seeds.
- **Test:** `AbuseIT.fiftyThousandCountersThatSkip`.
