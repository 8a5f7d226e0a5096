# A visit within a small gap gets no alerts after a minute

This is open. The sound trips showed it, and `ListedOnceTest.oneWithinASmallGapGetsItsAlertsHoweverLateItComes` is marked as a known bug. A review adds each such visit.

Seeds 1 to 2,000 have 20,171 visits by strict rules, and 410 of them got no alerts.

| Visits | Why |
|---|---|
| 278 | A later visit to the zone was logged, so promise 3 forbids their alerts, unless that one came later still |
| 93 | They lie in a small gap, and came over a minute late. The engine has forgotten that gap |
| 24 | They lie before the device's first position, of which the engine keeps no place |
| 15 | Others, most of them beside a false epoch |

None of these ways was built:

| Way | What stands against it |
|---|---|
| Keep every small gap for a day | Some 200 bytes for each lost position, which the notes of gaps exist to avoid |
| Judge the late positions alone | The exit belongs to the position after the gap, whose place is gone. With no track, a lone glitch would be logged as a visit |
| Look up the saved positions round the gap, and give them to the twin | The answer of a look-up needs a new format. It works in `replay` too, so it is the one to try first |
| Have a review log the alerts of the visits that it adds | It covers every kind. But the engine must learn of them to keep the pair's order, and `replay` would have to keep a history to give the same alerts |
