# After an override, an erasure covers the next operator's zones

- **Found by:** the tester of the operator's tools, a model, by reading.
- **How it showed:** In `CatalogTest` only. It needs an operator's erasure, then the loss of every copy of the catalog's last versions but not of the control tables, and then a new operator of that name.
- **Cause:** `ErasedZones` names a catalog version. If the catalog goes back behind it, new edits get versions that it covers, and are hidden and then erased.
- **Fix:** Before an edit, the catalog fills the lost versions with empty records. It does not while a restore repeats its erasures, since those go by that very gap.
- **Wrong guesses:** None.
- **Cost:** Each group of edits reads the list of erased operators.
- **Test:** `CatalogTest.noEditGetsALostVersionThatAnErasureCovers`, which fails without the fix.
