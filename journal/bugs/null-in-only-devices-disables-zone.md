# `NULL` and `{a,b}` under `only_devices` made zones that never fire
- **Found by:** the tester of plain use, a model.
- **How it showed:** A database's export was imported with no warning, and a truck in its zones raised nothing.
- **Cause:** That column alone did not know the words for an empty cell, and lists knew only square brackets.
- **Fix:** It knows both (`CellLists`), and refuses a number that a spreadsheet has cut, as files of positions do. One GUID in braces may be an id or an array, and names both.
- **Wrong guesses:** My first fix also read `none` as empty, which would have given a job with no truck to every truck. That word is refused.
- **Cost:** A lone device with a name such as `NA` must be put in an array.
- **Test:** `OnlyDevicesTest`.
