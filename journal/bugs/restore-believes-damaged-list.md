# A restore believes a backup's damaged list

- **Found by:** the tester of the operator's tools, a model.
- **How it showed:** With one bit of `backup.json` flipped, the restore went through, and one operator's key read another's positions.
- **Cause:** The list was the only file of a backup with no checksum.
- **Fix:** It has a member with the CRC-32C of all the others. Earlier releases ignore it.
- **Cost:** Lists that earlier releases wrote stay unchecked until the next backup.
- **Test:** `BackupTest.aListWithAnyBitFlippedIsRefusedOrSaysTheSame`.
