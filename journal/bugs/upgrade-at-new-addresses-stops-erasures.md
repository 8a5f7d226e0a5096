# An upgrade at new addresses stops erasures

- **Found by:** the tester of the fixes to repairs and the archive, a model.
- **How it showed:** In a rolling upgrade each node came back at a new address. No erasure was done until the marks were deleted by hand.
- **Cause:** The [fix for copies](clone-deletes-originals-archive.md) caused it. Nodes of 0.4.0 cannot say that they were not copied, so every node kept its doubt.
- **Fix:** A new address raises a doubt only once every member has been upgraded.
- **Cost:** A block-level copy of a cluster that is still being upgraded goes unnoticed.
- **Test:** `OriginTest.aNewAddressRaisesADoubtOnlyOnceEveryMemberCanAnswer`.
