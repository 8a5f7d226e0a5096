# Four kinds of position were misread without a word

**Found by** a model that tested the clients. 0.6.0 has all four.

| Input | What happened | Cause | Now |
|---|---|---|---|
| An OsmAnd `time=` in ISO 8601 with no zone | The fix was dated at its arrival | Only GPSLogger's spelling was taken, lest another app's time of day cost its fix | Any `time` with a day in it is read as `timestamp` is |
| Up to 29 rows above the first header, as in a rotated log | They were taken for titles | Nothing looked back at those lines | A line with a value where the place is gets the file refused |
| JSON with `lat` and `lon` null beside an accelerometer's `x` and `y` | The van was placed off Africa | An empty value left the field to the next name | Beside empty coordinates, `x` and `y` are not read |
| `seq` and `received_at` with no `time`, sent to a cluster | The rows were dated by their sending, with no warning | They counted as timed, which is right only for `replay` | `send` warns, as for any row with no time |

A second tester found that each of the first three fixes had broken something, and all are mended:

- `time=20270110100000` went to a reader that takes it for milliseconds, and a day that could be read two ways cost the fix. The first is now a date, under `timestamp` too, and the second is dated at its arrival as before.
- A null `lat` hid a good `latitude`. Now it hides only `x` and `y`.
- A title with two dates was refused as a row, while a sparse row and a group's first vans still passed for titles. Counting filled cells was the wrong test. A line is now a row if the cells that say where it lies have digits, and no word, day or time.

The last has a second half: see [its entry](received-at-outlives-an-erased-visit.md).

**Tests.** `OsmAndTest` and `PositionReaderTest` have one for each, which fails without the fix.
