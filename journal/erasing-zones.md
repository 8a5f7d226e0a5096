# Erasing an operator's zones

Subject: Erasure. Status: current.

An erased operator's zones were hidden, but their shapes, ids and properties [stayed in the files](bugs/erased-operators-zones-stay.md) of every node and in each new backup.
Only a compaction rewrites the catalog, and one began only under a retention.

Only the last option was built. The others were weighed by reading.

| Option | Verdict |
|---|---|
| Overwrite the records in place | Nodes compare their journals, and would take that for damage. The index keeps the shapes' cells too |
| Move the horizon up to the erasure | Every other operator would lose the history that its backlogs and recomputations need |
| Drop the operator's revisions at a compaction whose horizon stays | A zone that takes an old id would start at revision 1, so an alert's id could be used again. Any handle that the engine still held would name nothing |
| Replace each revision by a deletion under a hash of its id | Chosen. Handles and versions stay as they were, and a new zone finds its last number by that hash |

A stub takes about 60 bytes, and goes like any deletion once a retention has passed it. Whoever has the files and guesses an id can confirm the guess.

The horizon names each operator by the handle of its last revision, because a generation's folder is named after its horizon, and an operator's name may not fit.
The compaction begins only once every shard has logged the erasure, since devices are in those zones until then.
