# The tags of an alert whose revision is gone

Subject: Requests, files and sinks. Status: current.

Alerts name revisions, and readers look tags and properties up in the catalog. A compaction drops revisions that two kinds of alert still name: those that it raises itself, and the `resumed` of a silence that is open.
Sinks with a tag lost both. Only the options that were chosen were built.

| Option | Outcome |
|---|---|
| Hold the horizon back for open silences | One dead tracker would stop compaction for good |
| Keep replaced revisions for one more period | The first compaction would free nothing, and a silence can be longer still |
| Keep the properties in the deletion | An erased operator's properties would stay on disk |
| Let the oldest revision that is kept stand for a dropped one | Right for a rename, and wrong for a retag or a delete. Kept as the fallback |
| Have those alerts carry the dropped state | Chosen |

The state follows the group's doubts, behind an index that no item has. Readers of release 0.4.0 stop there, so the Java client of that release still reads the feed.

If nothing describes an alert, it passes every tag. A sink may then get one of its operator's alerts that it did not ask for, which is better than losing one.
That takes a `--backlog` shorter than the delay between an edit and the alert that it causes.

An exit also has the tags of the revision that opened its stay, which the log has always held. Without that, a retag left the first sink with a stay that never ended.
If a compaction drops that revision during the stay, the fallback applies.
