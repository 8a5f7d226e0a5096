# Open: in an upgrade, a fault can decide which release's rules judge a backlog
- **Found by:** the second reader of [a change to the upgrade's check](upgrade-rehearsal-blames-waiting-backlogs.md), a model.
- **How it showed:** With the engine alone, on four seeds, keeping backlogs waiting past the change of rules changed the alerts of 1 to 7 devices a run: their `seq` and id, and twice their number. Without a change of rules it changed none.
- **Cause:** A position is judged by the rules in force when its wait ends, and faults lengthen waits.
- **Fix:** None was tried. Judging by the rules under which a position was logged would not be enough, since a fault also delays logging, and the change of rules itself. Each device's alerts are those of one set of rules up to some position, and of the other from there.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `RuleChangeTest.aFaultDuringAnUpgradeChangesNoAlert`, which is expected to fail.
