# With over 3 MiB of control tables, a restore or an override leaves the control group dead

- **Found by:** the tester of the guards and limits, a model.
- **How it showed:** Every call to the control group got 503, also after a restart.
- **Cause:** The leader logs its whole view as one entry, and entries end at 3 MiB.
- **Fix:** A larger view is logged in parts, and takes effect with the last. Unlike seeding by a checkpoint, this also revives a group that is already stuck.
- **Wrong guesses:** None.
- **Cost:** Parts have format 2, at which a control replica of 0.2.0 stops until it is upgraded. They are written only where 0.2.0 could not go on at all.
- **Test:** `MembershipTest.tablesThatAreLargerThanALogEntrySurviveAnOverride`, which fails without the fix. The script is right afterwards.
