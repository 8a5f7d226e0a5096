# Open: in an upgrade, a fault can decide which release's rules judge a backlog
- **Found by:** the second reader of [a change to the upgrade's check](upgrade-rehearsal-blames-waiting-backlogs.md), a model.
- **How it showed:** With the engine alone, on four seeds, keeping backlogs waiting past the change of rules changed the alerts of 1 to 7 devices a run: their `seq` and id, and twice their number. Without a change of rules it changed none.
- **Cause:** A position is judged by the rules in force when its wait ends, and faults lengthen waits.
- **Tried and failed:** Putting the change off for as long as waits stood, so that waiting backlogs keep the old rules. With the engine alone and waits that stood for 100 s, changes at three moments left 3, 10 and 6 devices unlike the calm run. Putting the change off by 20 s left 57, 39 and 44, and by 100 s 163, 153 and 100. Every position that comes meanwhile then gets the old rules, where the calm run gave it the new.
- **Fix:** None. Judging by the rules under which a position was logged would not be enough, since a fault also delays logging, and the change of rules itself. Each device's alerts are those of one set of rules up to some position, and of the other from there.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `RuleChangeTest.aFaultDuringAnUpgradeChangesNoAlert`, which is expected to fail.
