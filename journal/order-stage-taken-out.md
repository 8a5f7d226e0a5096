# The new order stage was taken out once

Subject: Order and clocks. Status: superseded by [hearing-a-device](hearing-a-device.md).

The model of runs and holes (commit 0755dea6) passed the engine's own tests, and got about 2% of 20,000 troubled trips wrong where the old stage gets 19%. The first full CI on it failed in four ways that
those tests could not see, so commit bcf638b7 reverts it.

| Where | What went wrong |
|---|---|
| `AbuseIT.fiftyThousandCountersThatSkip`, by chance | 11 of 50,000 devices never had their last position judged. A straggler in the last hole drew the later positions in behind it |
| `SimulationTest`, seeds 1040, 1364 and 1425 | The engine differed from its reference model, an enter did not follow its pair's last exit in sequence, and our own delay changed an alert. The 500 seeds also took 450 s in place of 120 |
| The audit's stories | Three stories of wild and corrected times gave no alerts. Commit 85efde6a mended those |
| The audit's live fleet, in one run of two | A device with no `seq` lost two seconds of its rows round a node's death |

The lesson is in the sizes. An error of 1 in 5,000 devices needs tens of thousands of them, and `mvn verify` runs only a few seeds of the simulation. A change to the order stage should be tried on the manual's 500 seeds,
the audit and the abuse tests before it is merged.
