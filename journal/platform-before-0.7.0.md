# The platform before 0.7.0

Subject: Measurements. Status: a record of runs.

## The questions

They were written down before the machines were taken. The target names twelve nodes of 8 cores and 32 GiB, and [twelve generators](platform-for-twenty-minutes.md#why-generators-were-lost) are the fewest that have carried its load. One machine of 32 cores holds about a tenth of that.

1. [The plan of a node's memory](memory-plan.md) has only run on heaps of 1 GB or less. With 0.6.0, these nodes had 9 to 10 GB live of 12.8. Does the plan refuse what they carried, withhold standbys or splits, or cost speed?
2. What holds up the slowest alerts in the cold start, in the splits and at the loss of a rack?
3. What is left of that after the work on windows, splits and starts?
