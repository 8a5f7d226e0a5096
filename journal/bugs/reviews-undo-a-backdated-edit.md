# A review undoes a backdated edit

This is open. The cause comes from reading one audit's record and the code. No unit test reproduces it yet.

## What was seen

`python3 -m audit local --seed 7 --duration 90 --calm 15 --abuse 0`, on a busy machine, found 156 of 2,434 visits that differ from the alert log with `--rest always`, and 125 of 2,431 with `--rest never`.
A run with no faults had 7. A few in each run come from another fault, in which a differing copy opens an epoch. Nearly all the others belong to the live fleet. Those that I read are amended, added or removed, and go by an older revision than the log's.

## The cause

The cluster took nothing for 25 s. That held up the fleet's dated edits as well as its positions. One edit was effective at 22:05.230 and was saved at 22:36, just before the positions of that time.
The engine judged them by it, since a dated revision governs all that is not yet judged.

`TimelyRun` moves a position that was held up back to when it would have come, and gives it the catalog of that moment. The edit had not been saved then. So the review changes the visit to what the old revision gives.

Each side keeps its own rule: in time, those positions really would have met the old revision. But whoever dates an edit wants the new one, and had it until the correction. The audit expects that too.

## What a fix needs

A position that was held up should meet the dated revisions that had been saved when it really came, and the undated ones of its own time. `HindsightRun` already keeps those two versions apart.
The promise about late positions must then name backdated revisions among its conditions. We found this too late to test such a change, so neither the code nor the audit was changed.
