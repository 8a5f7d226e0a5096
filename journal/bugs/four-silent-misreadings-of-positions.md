# Four kinds of position were misread without a word

**Found by** a model that tested the clients. 0.6.0 has all four.

| Input | What happened | Cause | Now |
|---|---|---|---|
| An OsmAnd `time=` in ISO 8601 with no zone | The fix was dated at its arrival | Only GPSLogger's spelling was taken, lest another app's time of day cost its fix | Any `time` with a day in it is read as `timestamp` is |
| Up to 29 rows above the first header, as in a rotated log | They were taken for titles | Nothing looked back at those lines | A line that fills most of the header's columns, and has digits where the place is, gets the file refused |
| JSON with `lat` and `lon` null beside an accelerometer's `x` and `y` | The van was placed off Africa | An empty value left the field to the next name | Empty coordinates hold their field, as a CSV column does |
| `seq` and `received_at` with no `time`, sent to a cluster | The rows were dated by their sending, with no warning | They counted as timed, which is right only for `replay` | `send` warns, as for any row with no time |

The last has a second half: see [its entry](received-at-outlives-an-erased-visit.md).

**Tests.** `OsmAndTest` and `PositionReaderTest` have one for each, which fails without the fix.
