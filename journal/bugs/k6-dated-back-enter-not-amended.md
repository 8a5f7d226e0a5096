# An enter that is dated back to the end of an outage is not amended
- **Found by:** its developer, a model.
- **How it showed:** the visit kept the time of the first position after the outage.
- **Cause:** the outage had gone dormant by the time that the enter was logged.
- **Fix:** under rules V3 it stays at hand while anything is undecided, and takes note of alerts that are dated back to its end. A backlog that comes before such an alert is kept, and read again.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** `LateBacklogTest.anEnterThatIsDatedBackToTheEndOfAnOutageIsAmended` and `anEnterThatIsStillUndecidedWhenTheBacklogComesIsAmended`, which fail without the fix.
