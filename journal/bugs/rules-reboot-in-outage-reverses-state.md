# A late backlog that holds a reboot is judged as new
- **Found by:** the tester of the alert rules, a model.
- **How it showed:** an exit timed before its enter, and a second enter.
- **Cause:** `Relapse` took five positions that count from 1 for a new epoch, although they were timed within a remembered outage.
- **Fix:** under rules V3 they are that outage's backlog. `HiddenRestart` orders it by time. Its alerts take no `seq` below the old count's last, so ids stay unique and no pair goes back.
- **Wrong guesses:** two visits then shared a `seq`, and so an episode, and both were logged. Visits are now told apart by their alerts.
- **Cost:** a second visit to one zone is not recovered while the new count is below the old. A backlog that starts long after its outage began is read 60 s after it stops, not at once.
- **Test:** `RebootTest.aLateBacklogWhoseNewCountHasPassedTheOldChangesNoState` and `itsVisitsHaveTheirTrueTimesAndNoSeqThatWasUsedBefore`, which fail without the fix. The script then saw the right outcome.
