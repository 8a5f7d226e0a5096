# A review presumes an exit where a recording's counter restarts

- **Found by:** the developer of the order, a model, in one of 13 audits, with seed 101.
- **How it showed:** A noisy recording with steps of 10 s stood near a zone's edge, and then its counter restarted. Live, the stay ended when the truck drove off, after 200 s. A differing copy started a review, which changed that to a presumed exit after 40 s, as `replay` has it.
- **Cause:** The restart's first positions are held until they prove it, and that time counted as a silence. Live alerts were wrong too: 159 of 3,000 vans that stood near an edge differed from a twin that counted on.
- **Fix:** Silence counts from the last position that awaits proof. None of 3,000 differs, at steps of 1, 5, 10, 30 and 60 s.
- **Test:** `RestartAtEdgeTest`, which fails without the fix.
