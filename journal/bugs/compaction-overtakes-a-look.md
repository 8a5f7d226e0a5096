# A look at a shard's devices went on in the engine that a compaction had left

- **Found by:** reading who may still use an engine after it has moved.
- **How it showed:** By reading. A list of who is inside a zone could miss devices, if the shard moved to a compacted catalog between two steps of the look.
- **Cause:** The look kept the old engine. That had the old catalog, but its devices had been given the new one's handles.
- **Fix:** `Scans.Look` begins again when the shard has another engine. Every long look goes through it.
- **Wrong guesses:** None.
- **Cost:** Such a look takes up to twice as long.
- **Test:** `ScansTest`.
