# Knowing a zone's history after it is dropped

Subject: Zones and the catalog. Status: current.

## Problem

A state with a past date is old history if the zone has had it, and otherwise a correction that overrides later edits. Once a compaction has dropped the revision, [the two look alike](bugs/import-again-reverts-zone-after-compaction.md).

## Options

These were compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Take every state from before the horizon for history | A real correction is passed over in silence |
| Refuse every such state | A file that is imported each night fails from the first compaction on |
| Keep the dated revisions | They take their whole shapes, and `Survivors` and the engine rely on a zone keeping an unbroken run of revisions |
| **Keep a date and a 64-bit hash of each** | Chosen. It gives the outcome that an uncompacted catalog gives |

The traces lie in the journal, right after the record of the zone's first kept revision. So the index has no new table, and look-ups read nothing more.
They are capped, so that a zone which is redrawn every second does not grow for ever. Past the cap of dated ones, and for what 0.4.0 dropped, the second option applies to just the requests in doubt.
A run of undated states that reaches into the dropped middle of a history of more than 32 is still taken for news.
