# A sound wrapper of many lines lost its rows if it followed NDJSON
- **Found by:** a developer, a model, from a tester's lead.
- **How it showed:** A text had a row on one line, and then a pretty-printed wrapper with three members before `positions`. Each of the wrapper's lines was listed as malformed, and its rows were not saved. Of 12,000 generated texts with an indented or pretty-printed wrapper after NDJSON, 4,900 lost rows.
- **Cause:** A wrapper of many lines was known by its first four lines, and only if its first line had given no row. The first line of a text and the later ones had rules of their own.
- **Fix:** There is one rule for every line that leaves an object open. It begins a wrapper if sound JSON leads from it into that wrapper's rows on a later line, within 65,536 characters (`JsonLayout`). None of 30,000 generated sound texts with wrappers loses a row.
- **The same mistake elsewhere:** The first look at a text ends after 65,536 characters. If a row of a one-line wrapper ended just there, the line was taken for a whole object of NDJSON, and was refused if it was over 1 MiB. A line whose end is not seen now makes no such claim.
- **Wrong guesses:** Taking any token on the next line as proof. A row that is cut after a colon takes the next line for its value, and the reading then ended some lines on. The row must now end soundly first.
- **Cost:** When it was made, of 40,000 generated texts with one fault, 3,358 give more rows and 35 fewer. In 8, a row goes to the wrong device where it used to be lost or right. Most of those follow a cut and could be the wrapper's next row, as they always could for a wrapper on the first line. After a cut line, a live pipe waits until the JSON breaks, which is usually on the next line.
- **Test:** `MisreadTest.aWrapperOfManyLinesMayStandAmongRowsOfOneLine` and `aWrapperOfOneLineMayBeLongerThanAnyRow`, which fail without the fix.
