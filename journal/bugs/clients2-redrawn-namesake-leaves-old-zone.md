# Redrawing the second of two zones that share a name makes a third, or moves the first
- **Found by:** the tester of clients and connectors, a model.
- **How it showed:** After a second import, one stay gave two visits. With only the redrawn row in the file, the other zone moved 700 km.
- **Cause:** Only the zone with the bare name was matched by place. The others were looked up by the hash of the row's own shape.
- **Fix:** A changed row is matched with the stored zones of its name at its place. If there is more than one way, the import is refused.
- **Wrong guesses:** None.
- **Cost:** A search of the index for each changed row whose name is stored.
- **Test:** `ZonesIT.aRedrawnZoneIsFoundAmongItsNamesakesByItsPlace`, which fails without the fix.
