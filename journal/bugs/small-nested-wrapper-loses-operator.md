# In a small request or a pipe, a wrapper within another lost that one's operator
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** Sound JSON of up to 4 KiB had a wrapper of many lines within another, with no indent. The answer was 200, but the rows were saved for `default`, or without the outer `epoch`. The same body with 4 KiB of blanks was right.
- **Cause:** Such a wrapper is [told from one that follows a cut](nested-wrapper-loses-operator.md) by reading the text twice. The shortcut for small requests did not offer a second reading, and a text with none was taken for cut. So was standard input, of which the manual only warned.
- **Fix:** Every message is opened in one way, with a second reading. A pipe looks ahead by up to 1 MiB for the comma or bracket after the inner wrapper. Where it cannot, and the outer wrapper names anything, the reading ends with an error that says what to do.
- **Wrong guesses:** None.
- **Cost:** After a cut wrapper, a live pipe waits for the end of the next one, and for the line after that.
- **Test:** `MisreadTest.alsoInASmallRequestAndInAPipe` and `aPipeEndsWhereItCannotTellWhetherAWrapperLiesWithinAnother`, which fail without the fix.
- **A second fault:** The look ahead counted brackets by whole lines, so a member's value that began a line could pass for the next batch, as in 6 of 7,476 generated bundles. `WrapperEnd` now goes by characters from where the parser stands, which is exact for sound JSON. Ending every such pipe with the error would have been simpler, but refuses input that 0.5.0 read rightly. `MisreadTest.aPipeKeepsTheOuterWrapperHoweverItsLinesAreBroken` failed before, and `aPipeGivesNoRowOfASoundBundleToAnybodyElse` tries 20,000 layouts.
