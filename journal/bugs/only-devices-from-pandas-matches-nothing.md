# Lists and numbers as tools print them made job zones that never fire
- **Found by:** the tester of the fixes to the clients, a model.
- **How it showed:** Cells of `only_devices` such as `4711.0`, `['a' 'b']`, `[a, b]`, `(2:a,b)` and `<Null>` were imported with no warning, and matched no device. Tags were split as wrongly.
- **Cause:** [The earlier fix](null-in-only-devices-disables-zone.md) added two spellings, and any other text was still split at commas and taken for ids.
- **Fix:** `CellLists` reads brackets, quotes and separators by one grammar. A cell of devices that has a list's syntax left over, or a number that went through floating point, is refused. Tags are free text, and are never refused.
- **What lost:** Reading `4711.0` as `4711`. A file of positions from the same tool may call the device `4711.0`, so the cell has two meanings.
- **Wrong guesses:** None.
- **Cost:** A true id such as `1.0` or `[a` must be put in a JSON array. `[a]` is saved as two items, with and without its brackets. A line break in a cell parts two tags.
- **Test:** `OnlyDevicesTest`.
