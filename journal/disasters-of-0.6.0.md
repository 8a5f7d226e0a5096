# A kill, a freeze and the storm: 0.6.0 beside 0.5.0

Subject: Measurements. Status: a record of runs.

## The question for a cluster

The figures for failures come from single runs of earlier builds. On three nodes of four cores at scale 1, how late is the slowest alert of the finished build through a kill and a freeze, and how does it ride out `all` with a kill?
Three clusters run it side by side, and a fourth runs 0.5.0. [The earlier runs](the-cost-of-a-backlog.md#runs) give the method.
