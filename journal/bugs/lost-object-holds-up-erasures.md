# A lost object holds up erasures

- **Found by:** the developer of the erasure, a model.
- **How it showed:** With one object missing, the search for erased data fails at every try.
- **Cause:** An erasure must look into every object, and nothing gives a lost one up.
- **Fix:** Open, and nothing has been built. Taking a missing object for clean would bring erased data back when it is copied in from a backup. An administrator needs a way to say that it is gone for good.
- **Test:** `ArchivingTest.anErasureEndsThoughAnObjectIsLostForGood`, which is expected to fail.
