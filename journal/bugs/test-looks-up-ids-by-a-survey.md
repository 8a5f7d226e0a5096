# A test cannot find the nodes that it is to kill

- **Found by:** a developer, a model, in a run of CI with a load of 185.
- **How it showed:** `ManyNodesIT` failed with "No value present" before its first kill.
- **Cause:** It asked for the cluster's status once for each node, to learn that node's id. A status gives the listening address only of the nodes that answered its survey, and one had not.
- **Fix:** It reads the id from the node's folder. No limit or load has changed, and a second reader, a model, accepted it. `Administrator`, `KafkaStrandedIT` and `SlowNodeIT` still look ids up in the old way.
- **Cost:** None.
- **Test:** `ManyNodesIT` itself.
