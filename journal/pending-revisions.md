# Pending revisions, and replaying an export

Subject: Zones and the catalog. Status: current.

## The problem

Release 0.1.0 read a zone "as last saved". After `DELETE ...?effective_at=TOMORROW` the zone was gone from reads and exports, and went on alerting. The highest revision
that applies to a position governs, so any later edit cancelled the delete, and the console, which saved back what it had read without its date, put a future shape in force.
Reading the code showed two more of the kind: all deletions counted as equal, so a pending delete could be neither moved nor made now, and both answered "unchanged".

## Options

| Option | For | Against |
|---|---|---|
| The latest date governs, not the highest number | No extra revisions | A pair could go back to a lower revision, which the contract forbids and pins rely on. Every stored catalog would change its meaning |
| The node that takes the request adds the pending states to it | No new kind of record | Two edits at once lose one another's pending revisions |
| **The applier makes pending revisions again, after the new ones** | The engine and the index do not change. The new rows point at the old records | A rename with one pending delete makes two revisions |

They were compared by reasoning. The last needed a new kind of commit, since old ones must replay as they did. `PendingRevisionsTest` holds 3,000 random edits against a map from date to state.
Both of its early failures were in my model: two deletions in a row are merged only when they are made again.

Only what was pending before the request is kept. Within one request the later state still overrides, because `replay` has no "now": if a file's own out-of-order dates were
kept, a cluster and `replay` would read the same file differently once those dates had passed.

Pending revisions are a member of their zone's Feature and not lines of their own. Lines would have needed no change to the reader, but a program that takes the last line for an id would still
have seen the zone as deleted.

## Two traps

- An export of `[A, delete on Friday]`, imported after a rename, is also "an older copy of the history", which is ignored. Trailing pending states are now left out of that comparison.
- Winding exported rings made every clockwise zone differ from its own export. Winding them on the way in would have made every file that 0.1.0 imported differ instead. So nothing stored changes,
  and the node that takes a request compares shapes in either winding and sends the handle of the revision that matches. That also took an unchanged zone from its whole record to 4 bytes of journal,
  without which a nightly import would use up any quota. Dropping unchanged zones from the request would have been simpler, and would not be atomic against another edit.

## Replaying an export

The first idea was to export each revision with `effective_at` set to the time of its edit. That fails on the manual's own example: recorded positions from March, sent in January, meet a zone that is dated
after all of them. An undated revision goes by arrival. So `replay` sorts positions by `received_at` and makes each edit between them, and the engine's own rules do the rest, the sweep included.

The archive keeps arrivals to the second. A live position's own time breaks the tie; a recorded one sent within a second of a redraw can fall on the wrong side. Milliseconds in the archive would settle it, and were not tried.

History is a flag and not the default, since a plain export would otherwise grow with every deleted job zone.
