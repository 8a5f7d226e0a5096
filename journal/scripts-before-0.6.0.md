# The finders' scripts before release 0.6.0

Subject: Tests. Status: a record of runs.

All 265 scripts with which testers had shown bugs of 0.5.0 and earlier releases ran once on commit d286aea4, which lacks the last fixes before the release. Four ran at a time on six cores, beside builds and other tests, for 64 minutes. Of them, 258 saw the right behaviour.

| Script | Result | Why |
|---|---|---|
| `rescue-loses-imported-history`, `rescue-makes-imported-history-live`, `upgrade-forgets-backlog-setting` | Could not set up | As [before 0.5.0](scripts-before-0.5.0.md) |
| `core-long-track-ruins-segment` | Could not set up | It passes `--rest`, which is gone. A copy without that option was right |
| `backlog-older-than-retention-bills-twice` | Could not set up | It sets the clock ten days on, and retention now waits for `cluster confirm clock`. A copy that confirms was right |
| `crash-in-split-keeps-erased-history` | Could not set up | It waits for the copy that a split used to make, and a split of slices makes none |
| `guards-control-tables-over-3mib` | Showed its bug | It gives three nodes 25 s to start again, and the one that it asked was still starting. No node had logged a warning or died. With fewer other programs on the cores it was right, so the likely cause is the load |

There was time for only 21 of them on the release's last product commit, 0b490346: the first in name order of those about alerts and recorded visits. Twenty were right, and `backlog-older-than-retention-bills-twice` could not set up, as above.
