# After the upgrade, the same file makes a new revision of a repaired zone with a hole
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** Release 0.2.0 imported 100 rings that cross themselves, each with a hole that crosses it. After the upgrade, the same file changed 96 of them. Rings with no hole did not change.
- **Cause:** The new repair rounds each ring before it takes the holes away, and the old one rounded once at the end. So crossings differ by 1e-7 degrees, and `StagedZones.isRedrawnAlike` compares vertices exactly.
- **Fix:** `EarlierRepair` also repairs the old way, and keeps that result if only slivers of under 5 cm lie between the two. Of 1,500 random polygons, 574 differed from 0.2.0, and now none does.
- **Wrong guesses:** Asking that each vertex lies near the other boundary. The tip of a sharp sliver moves further, and 6 still differed. A tolerance in `StagedZones` was not built: it would ignore a small edit of any zone.
- **Cost:** A broken polygon is repaired twice. One of over about 5,000 vertices is not, and may still get one new revision.
- **Test:** `ShapeTest.aRingThatItsHoleCrossesIsRepairedAsAnEarlierReleaseStoredIt`, which fails without the fix.
