# A fault test that uses every feature at once

Subject: Tests. Status: current.

CI passed on release 0.4.0, and testers then found over a hundred bugs in an hour. Most lay where two features meet, and the worst needed only a retention on more than three nodes. `TogetherIT` is the test that was missing.

## The oracle

| Option | Why it lost or won |
|---|---|
| A model of its own | It would have to repeat the filter and the rules of edits, which `SimulationTest` already checks |
| A second, calm cluster | It shares every bug that needs no fault, and doubles the cost |
| `replay` of the ordered positions, with every revision known from the start | Chosen. It has no review, recomputation, import, erasure, retention or compaction to get wrong |

The twin needs every edit to be dated, so undated edits and `reclassify` are not in this test. Nor are wrong clocks, silence, speeding and sinks. A retirement is put into the twin by hand, and visits that an erasure touches are only checked to be gone.

## What went wrong in writing it

- **The operators fell two minutes behind.** They made one request for each act, on three starved cores. They now do all that is due at once.
- **A retention of 120 s was too short.** A review leaves out the oldest minute and may wait another, so late positions were rightly given up. One half-corrected stay was taken for a bug in splicing, and two experiments failed to show that before the sum was done. The retention is 200 s.
- **Exits moved by one position,** in 12 of 821 visits. The filter learns its margin from 512 positions, and retention had left fewer. That was a real bug, which took the control run and [a second fix](bugs/cold-review-moves-settled-exits.md). The test's zones were given a margin of 40 m, which hides it. A stated margin of 15 m did not help, since a learnt one can be wider.
- **A recomputation left a wrong visit,** because that stay was still going on. It said so, and the test now recomputes again, as the manual advises.
- **Waiting for each backup left few faults.** A pass took a minute, and each compaction began another. Backups now run beside the faults.

## What it has found

On release 0.4.0 it fails three ways. Replicas set themselves aside at the first compaction, and shards stop. With the retention lengthened so that none comes, visits that a recomputation should have corrected end up wrong, and two erased visits are listed.

On the code of its day it found two bugs that nobody knew. A late position with no `seq` was taken for a clock that was set back, and a stay of 30 s was billed as 165 s. And [an answer was lost](bugs/reply-lost-as-leader-steps-down.md) as a leader stepped down.
