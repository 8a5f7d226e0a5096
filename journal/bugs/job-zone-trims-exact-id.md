# A job zone could not name a device whose id ends in a blank
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** A program sent `"van-7  "` in its positions and in `only_devices`. The zone was saved for `van-7`, and gave no alerts.
- **Cause:** `ZoneProperties` trimmed every id, though those of programs are exact.
- **Fix:** Only a cell is trimmed. A quoted id in a file or in the console is saved both ways.
- **Wrong guesses:** The first fix also kept a pasted tab, which no id may have, and so refused the zone. It also trimmed a typed list of over 50 such ids, which is now refused. Its tester, a model, found both.
- **Cost:** A program that pads `only_devices`, but not its positions' ids, must stop doing so.
- **Test:** `OnlyDevicesTest.blanksWithinQuotesArePartOfAnId`, which fails without the fix.
