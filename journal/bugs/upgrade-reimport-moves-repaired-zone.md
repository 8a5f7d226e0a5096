# Open: after the upgrade, the same file makes a new revision of a repaired zone with a hole
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** Release 0.2.0 imported 100 rings that cross themselves, each with a hole that crosses it. After the upgrade, the same file changed 96 of them. Rings with no hole did not change.
- **Cause:** Inferred from the exports, and not traced. The new repair rounds a crossing differently by 1e-7 degrees, and `StagedZones.isRedrawnAlike` compares vertices exactly.
- **Fix:** None was tried.
- **Test:** None yet.
