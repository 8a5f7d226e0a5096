# Some JSON wrappers whose rows 0.2.0 saved were refused whole
- **Found by:** the tester of the fixes to the ways in, a model.
- **How it showed:** Three bodies get 400 over HTTP, and over MQTT are acknowledged with rows missing: `{"operator":"Vodafone","positions":[...]}` under an operator's key; NDJSON whose first wrapper is cut after a comma; and a wrapper with a row on each line, one of them broken.
- **Cause:** A wrapper's `operator` now holds for its rows, and [a wrapper is one document](ways-wrapper-with-a-row-a-line.md) however it is broken into lines. Both rules keep rows from being saved for the wrong operator or device, which was worse.
- **Fix:** After broken syntax in such a wrapper, reading goes on at the next line (`JsonLines`). Rows stay the wrapper's if a comma or closing bracket shows that they are in its array. Where that is not plain, a row that the wrapper would change is malformed. A wrapper of many lines that follows NDJSON is read the same way. Of bodies cut or broken at every offset of seven layouts, 1,500 gave fewer rows than 0.2.0, and about 50 still do. Nearly all of those break the head of a later wrapper, so nothing says whose its rows are.
- **Still open:** `Vodafone` under acme's key is the same body as [`globex` under acme's key](inputs-wrapper-operator-ignored.md), which must be refused. No rule on the message tells them apart. Asking whether the cluster has such an operator was not built: any key could then learn the others' names, and rows for a misspelt or removed operator would be saved for the key's. The rows are listed or counted as malformed, as rows that hold that member themselves always were. A row that names the key's operator is saved. Also, as in 0.2.0, the rows under a first wrapper whose head is itself broken get the topic's device.
- **Wrong guesses:** Going on after any fault. A row that is cut inside an array of its own swallows the rows after it, and those would have been lost unlisted. The first fix still refused a text that is cut in a row of many lines, and an empty `vin` after the rows, as its tester, a model, showed.
- **Cost:** After a broken wrapper, a live pipe waits for up to four more lines.
- **Test:** `MisreadTest.brokenSyntaxInAWrapperOfManyLinesCostsOneLine` and `aRowThatMayLieOutsideABrokenWrapperMustNameItsDevice`, which fail without the fix. `aWrappersOperatorIsAMobileNetworkOnlyIfTheSenderSaysSo` has both readings of `Vodafone`.
- **In 0.4.0:** A key or source can declare `ignore_operator`. Without it the rows are malformed, and [listed](../malformed-list.md). Rows under a broken head are malformed too, if its words name a device or operator (`BrokenHead`). My first rule doubted every row after any line that ended in `[`. That cost all later rows of an NDJSON file with one stray bracket, as two older tests showed. The tests are `MqttTest.aForeignOperatorIsMalformedUnlessTheKeyIgnoresIt` and `MisreadTest.aWrappersBrokenHeadNeverGivesItsRowsToTheTopic`.
