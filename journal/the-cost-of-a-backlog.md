# What a backlog costs a whole node

Subject: Waits and overload. Status: current.

## The question for a cluster

`all` at scale 1 needs 28 cores and 100 GiB, and a smaller storm fits the caches and the heaps. On three nodes of four cores and two generators of eight, with a kill 5 s into the storm:
which threads and methods take the cores while it drains, and what keeps live alerts and the redraw late? One run before the changes chooses the work, and later ones show what it gained.

The second run left two more. Does a node that returns in the storm get its shards sooner, if its heirs catch up one at a time? And does `-XX:G1ReservePercent=20` prevent the full collections? One survivor of each of two clusters has it.
