# An edit that reached a stalled shard passed over devices heard just before it

`SharedSitesTest` failed once in CI. It parks twelve vans with old times, deletes their zone and waits for the totals. Two visits were still open a minute later. The manual promises the exits after 10 s, and they would have come after an hour.

## Cause

[An edit's grace counts from when it was saved](replay-ends-an-edits-grace-early.md), so `Sweep` dates its order back by the edit's time on the way, up to 2 s. It measured that time on the wall clock, and took it off the operator's clock, which leaves out our own stalls. After a stall of a few hundred milliseconds, the order lay before positions that had come before the edit.

Their devices then counted as heard since the edit. One with a live clock was swept soon all the same. One whose last position was over two minutes old passed for a device amid a backlog, and was left to the sweep after an hour's silence. Release 0.5.0 has the same fault.

My first guess was a race in the totals across operators, which were new. A reproduction with one operator ruled that out.

## Options

| Option | Verdict |
|---|---|
| Stop dating orders back | `replay` would end the grace earlier than the shard again |
| Keep in each order when the shard took it up | Exact, but new state, and an export does not have it, so `replay` would decide otherwise in that window |
| Count whatever was heard up to 2 s after the order's date as possibly before it | Chosen. It needs no state, and a shard and `replay` decide alike |

The price is that an upload which pauses within 2 s after an edit, for over 10 s, is presumed to be at its end. One that pauses just before an edit always was.

## Evidence

On one node, 180 operators each parked four vans and deleted their zone, while the process was stopped for 0.7 s in every 2.2 s. Before the fix, 27 still had an open visit after 35 s. After it, none had. With no stops, and six nodes on two cores, the original scene failed once in 30 runs.

`EditTest.anEditThatReachesAStalledShardSweepsWhatWasHeardJustBeforeIt` fails without the rule `EDITS_REACH_WHAT_OVERTOOK_THEM`.
