# Changing the radius of one of two circles with the same name and centre makes a third zone
- **Found by:** the tester of the fixes to the server, a model.
- **How it showed:** `Depot` kept its old radius and went on alerting, and a new zone had the new one. 0.2.0 was right.
- **Cause:** The hash in an id covers only coordinates. So the fix for `files-sorted-rows-move-zone` took the second circle's stored id as a sign that the first was not `Depot`.
- **Fix:** `NamedZones` gives each stored id to one row at most: first to rows with the same whole shape, then by coordinates, and then the bare name by place. Such circles also keep their ids when the file is sorted.
- **Wrong guesses:** None.
- **Cost:** None known. The hash is unchanged, so stored ids stay.
- **Test:** `ZonesIT.circlesThatShareANameAndACentreKeepTheirIds`, which fails without the fix. The script is right afterwards.
