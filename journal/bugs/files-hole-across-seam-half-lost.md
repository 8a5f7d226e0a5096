# A hole that straddles the seam of a whole-width outline is only half cut out
- **Found by:** the tester of files and zones, a model.
- **How it showed:** "Anywhere but Fiji" gave an enter at 179 W.
- **Cause:** The hole was moved to one side of its outline, and the part that stuck out was subtracted from nothing.
- **Fix:** `ShapeIntake.onMap` cuts each ring onto the map by itself, and subtracts there. The warning about long edges looks at one ring at a time.
- **Wrong guesses:** None.
- **Cost:** A repaired shape that is imported again may get one new revision.
- **Test:** `ShapeTest.aRepairedShapeCoversWhatItsRingsEncloseAndReadsBackTheSame`, which fails without the fix.
