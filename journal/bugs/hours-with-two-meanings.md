# Hours were misread without a word

**Found by** a model that tested 0.6.0, in three scripts. Each left a zone open when it was closed, so a theft paged nobody.

| Text | Read as | Cause | Now |
|---|---|---|---|
| `Closed - 2026-12-25` | Nothing | The first word was skipped unread, and the dash had joined the date to it | All that follows `closed` is read |
| `mon-fri 8:00-5:00` | 21 hours | Any end before its start was on the next day | Refused |
| `Mo-Fr 07:00-18:00; Fr 07:00-13:00` | A full Friday | Lines add up, but in OpenStreetMap the later one replaces | Refused |

**The rules** are in `WeeklyLine`. A time with no leading zero may be by a 12-hour clock, if it is earlier than the time before it, or begins a window that would end by noon before 6:00. That also catches `8:00-12:00, 1:00-5:00`, which nobody had reported.
Two lines may overlap on a day only if both readings agree and neither line is useless. Lines that do not overlap still add up, as the manual has always said, although OpenStreetMap would read `Mo-Fr 08:00-12:00; We 14:00-18:00` otherwise.

**What is stored** must open whole, and the stored form keeps the lines as they were typed. So the check applies only to hours that are being saved, and not to stored ones or to an export of history. A plain export is checked when it is imported again, since people edit those.

**A second `closed`** in a GeoJSON object replaced the first, as a tester of the fix found: duplicates were looked for only in hours that came as text. `BoundedTree` now refuses them while it reads the properties.

**Test.** `OpeningHoursTest`. Fifteen of its cases fail without the fix.
