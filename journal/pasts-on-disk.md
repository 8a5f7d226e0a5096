# Devices' pasts on disk

Subject: The engine's state and speed. Status: current.

## Problem

A device's *past* is its ledger of runs and the outages that are remembered with it. Pasts [filled the memory budget](bugs/remembered-outages-keep-an-operator-refused.md), and only shrank after a day.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Forget outages when memory is short | Their backlogs would lose their `late` alerts, depending on the heap |
| Stop counting them | The node would die in place of refusing |
| Move only the dormant outages, which never change | The runs beside them are half of the bytes, and about a hundred places read those |
| Move pasts only while the operator is refused | Its next batch could bring all of them back at once |
| Cut a past into pages, and write only those that changed | A spill frees only whole files, and each would keep a few pages for a day |
| **Move whole pasts, least recently used first, beyond a fixed room** | The order stage does not change, and the heap is bounded whatever comes |

A past is written over its old place unless a snapshot shares that. For each byte of new room, a byte of the oldest room is moved, so that parked trucks keep no old files.

At first there was one room for all. With 20,000 devices that all held positions, their timers then kept moving them, which took 63% of a profile. Such devices now have a room of their own, three times as large. Once they outgrew that too it was 58% again, so one that is large mainly for what it holds now stays on the heap, and counts as memory until its waits end.

## Figures

20,000 devices each left 60 outages, on one node of 1,200 MB and two cores. Each row is one run.

| Build | Outcome | Charged | Another operator's p99 |
|---|---|---|---|
| Before, on one core | Refused from the 42nd outage on, and still so 100 s later with nothing held | 421 MB | 0.3 s |
| With pasts on disk | All 7.2M positions were taken at the first try, with at most 134 files of 4 MiB in the samples | 104 MB | 0.6 s |
