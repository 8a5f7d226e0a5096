# The finders' scripts before release 0.5.0

Subject: Tests. Status: a record of runs.

All 246 scripts with which testers had shown bugs of 0.4.0 and earlier releases ran once on commit 928d59fb, which lacks the last fixes before the release. Twelve ran at a time on twelve cores. Of them, 241 saw the right behaviour.

| Script | Result | Why |
|---|---|---|
| `metering-changes-garbled-devices-alerts` | Shows its bug | It is a [known issue](../docs/known-issues.md#order-clocks-silence-and-speeding) |
| `known-replay-differs-after-failover` | Shows its bug | It is a known issue too |
| `rescue-loses-imported-history`, `rescue-makes-imported-history-live` | Could not set up | They expect two nodes to serve after a disk was rolled back. Those now [wait](../docs/operating/failures.md#disk-snapshots) for the third, or for an override |
| `upgrade-forgets-backlog-setting` | Could not set up | It upgrades from 0.3.0 one node at a time, which only 0.4.0 allows |
