# A shape whose date was moved later under 0.4.0 could not be mended

- **Found by:** a review of the tests that had been weakened, by a model.
- **How it showed:** A file gave shape B from March, and was then corrected to June. Release 0.4.0 saved a second B and left the first in force. Importing the corrected file into 0.5.0 changed nothing.
- **Cause:** The zone had had both of the file's states, so the file counted as old history.
- **Fix:** The file is news if the zone's last revision only repeats the one before at a later date, and the zone never had that state earlier. Such edits are logged under a new kind of record, so those of 0.5.0 keep their results.
- **Wrong guesses:** It was first called undecidable, since an unchanged file must not undo an edit that brought B forward. The schedules are indeed the same, but the histories are not: after such an edit, B from June is in the history before B from March.
- **Cost:** None known.
- **Test:** `RepeatedImportTest.soDoesALaterDateOfAShape`, whose middle shows the old result, and `butAFileUndoesNoEditThatBroughtItsShapeForward`.
