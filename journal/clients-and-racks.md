# Clients and racks

Subject: Membership and upgrades. Status: current.

Clients of 0.3.0 ignored racks, and clouds charge for each byte between them. With three racks and owners spread evenly, a byte passes between racks so many times on average.
These are counts of hops, and no bill was measured.

| Traffic | Through any node | Through a node of the client's rack | Straight to the owner |
|---|---|---|---|
| A feed of all shards; positions through a carrier; HTTP | 4/3 | 2/3 | |
| A feed of one shard; positions for up to 64 shards | | 2/3 | 2/3 |

So only what is relayed anyway can gain. My first guess was that every sender should use its own rack. That saves no row from crossing, and adds a hop and up to 100 ms.

| How the client finds its nodes | Outcome |
|---|---|
| Each owner's rack in the layout | Every client pays for it, and a node that owns nothing is missed |
| The rack in Welcome | The client must connect to nodes until it finds one |
| The client names its rack in GetLayout, and gets that rack's nodes | Chosen. Both fields are at the end of their messages, so either side may be of 0.3.0 |

A feed leaves its rack after any failure, and looks every 3 s whether it can go back. A sender keeps a busy carrier in its rack, unless the column has another there.
HTTP requests already stay with the first URL that works, so they needed only a sentence in the manual. They do not go back to it after a failure.

On three real nodes in three racks, `waypost alerts --follow --from-rack` was given only the first node's URL, and read through the node of its rack.
Failure and return are tested on real listeners with faked shards, and the choice of carriers only as a unit.
