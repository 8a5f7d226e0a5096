# A late backlog whose old count was ahead of the live one was judged as present
- **Found by:** the tester of the rules, a model.
- **How it showed:** a tracker was heard up to 60, counted on to 160, rebooted, and came back at 80. Its backlog came 100 s later. The depot where it had parked got an exit at the old 101, timed before its enter, and a second enter.
- **Cause:** the old 101 followed the live 100 by number. The outage had also been forgotten as whole once the old 79 had come.
- **Fix:** a position that is timed within a remembered outage which had time for a restart is its backlog. Such an outage is read 3 s after it seems whole, and is not forgotten. [The same fault with a backlog in time](record2-reboot-in-outage-live-first.md) has the wrong guesses and the cost.
- **Test:** `RebootTest.aLateBacklogWhoseOldCountPassesTheLiveOneChangesNoState`, which fails without the fix.
