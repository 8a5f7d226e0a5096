# Connections took the files that a node needed for its log
- **Found by:** a developer of release 0.7.0, a model, in a run of `platform` at scale 1. Every earlier release has it.
- **How it showed:** A rack was cut off, and zone edits took 11 to 14 s. One sound node could accept no connection for 7 s, with its 20,000 files open. A shard's log failed to begin a segment, so that replica restarted. Its shard had lost another replica with the rack, and had no owner for 3 s. Nothing was lost.
- **Cause:** Nothing bounded the connections of clients, and webhooks could take 12,000 whatever the limit was. I did not see what the files were. The generators send 2,000 edits a second, each on a connection of its own while the others hang, and they had all gone on to that node. Every waiting request also opened one more, to ask whether the node lived. In a later cold start the first two nodes of the list had 5,000 more files open than the rest.
- **Fix:** `SocketRoom` counts both kinds, and turns them away before the last eighth of the files. Neither can take all the rest. A client goes on to another node, and a webhook tries again later. The Java client's waiting requests share one question for each node.
- **A mistake on the way:** Connections at first counted once an event loop had them. In the next run two nodes turned clients away at 15,000, and still ran out of files, since thousands more had been accepted and waited for a busy loop. They now count as they are accepted.
- **Cost:** One lock for each new connection. A node with 20,000 files now takes 16,400 clients.
- **Test:** `OpenFilesTest`, `SocketRoomTest` and `LivenessProbeTest`.
