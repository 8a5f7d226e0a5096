# A step from 180 to -180 whose ends differ by a centimetre is drawn round the world
- **Found by:** the tester of files and zones, a model.
- **How it showed:** A van in Brazil entered a 2 km corridor in Fiji.
- **Cause:** `spansMap` took any such step with unequal latitudes for the width of the map.
- **Fix:** The step only joins two halves if its ends are within 100 m, or if the whole path lies round the antimeridian.
- **Wrong guesses:** Deciding by the two neighbouring vertices alone would make a cap of a band whose lower edge slopes. That was seen on paper, and not built.
- **Cost:** None known.
- **Test:** `ShapeTest.holdsWhatItsAuthorMeant`, whose three joined shapes fail without the fix.
