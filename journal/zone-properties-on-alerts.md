# A zone's properties on alerts and visits

Subject: Requests, files and sinks. Status: current.

A receiver that wanted an alert's customer or load had to fetch that revision of its zone, and a delete's exit named a revision with no properties at all.

| Option | Verdict |
|---|---|
| Log them with each alert | An alert takes tens of bytes in the log, and this would add hundreds, for every operator |
| **Look them up as the alert is read** | Chosen. Revisions never change and every node has them, so a redelivery gives the same body, and those who do not ask pay nothing |

They are the same object as the Feature's `properties`, rules included, so there is one form to learn. For a delete, the rule is the one that the filter by tag
already had, and both now share it: the revision that was in force until then, and not one that was only pending.

## Size

A zone's properties may have over a megabyte. A first sketch put them into the page of visits, and into a sink's page of 8,000 alerts, which one operator could have used to fill a node's heap.
Cutting them off at some size was considered, and would have made the field unreliable. Instead:

- Feeds and visits look each up as it is written to the socket, from one cache of 16M characters a node.
- A sink hands its page over in portions of about 2 MB of properties, and keeps its place only after the last.

## A node that is behind

The node that serves a reader may lack a revision that a shard's owner has judged by. It reads its own copy first, and asks the catalog's group only if the revision is missing.
So alerts with their properties go on flowing while that group has no quorum.

`waypost alerts --include zone` reads the HTTP feed, since the binary one carries the log as it is stored. Its speed was not measured.
