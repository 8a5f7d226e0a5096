# Trouble anywhere stops the waits everywhere

## Problem

Each owner stopped its waits for the trouble that it could see: its own failover, its own refusals, a follower that hung. On three nodes
that is all the trouble there is, since every node holds every shard, and every fault test passed.

The black-box audit then killed two nodes of five for 65 s. Some shards lost their quorum, so each gateway's mixed request got 503 and was
retried whole, as the API says. The next request, with the rest of a backlog for devices on healthy shards, could not be sent. Those
shards saw nothing wrong and let their 60 s run out. Three devices of 204 got other alerts than in `replay`, which breaks promise 6.
`python3 -m audit local --nodes 5 --seed 25 --duration 70 --calm 36 --faults blackout` showed it.

## Options

| Option | Against |
|---|---|
| A flag in the control group | That group may be down for the same reason |
| The node that refuses a request tells every owner | Every node refuses at once, so the calls grow with the square of the cluster |
| The survivors of a shard with no owner tell every node | Each opens a TLS connection to every node, in the middle of an election |
| Word spreads between neighbours, and fades in 2 s unless renewed (chosen) | It reaches only nodes that are linked through shared groups |

Only the last was built. It costs each node about one call a second to each neighbour, and only during trouble.

## The price

While any shard is down, a device anywhere that loses one position gets no alerts until the shard is back. At 0.5% loss and one position
in 5 s, that is 6% of devices after a minute. Late beats wrong, but not for ever: after 15 minutes, the longest wait for a backlog, the
source falls silent and the other shards go on.
