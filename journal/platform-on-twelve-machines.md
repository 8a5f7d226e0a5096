# The platform on twelve machines, and 6 nodes against 24

## The questions

One machine of 32 cores can answer neither, since the nodes alone need 96.

**A.** Does `platform` hold a p99 of 1 s on at most twelve machines of 8 cores and 32 GiB, in three racks 2 ms apart? Does the slowest alert stay under 5 s when a rack is lost?
It has run only at scale 0.002. So the runs climb, on three nodes while those are enough, and each loses a rack after a calm stretch.

**B.** On machines of 4 cores, is the highest rate for each node at 24 nodes at least 80% of that at 6? Both get the same devices and senders for each node, and the same stages.
