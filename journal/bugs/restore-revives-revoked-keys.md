# A restore brought revoked keys back

- **Found by:** a model that read the known issues and the manual of 0.6.0.
- **How it showed:** A key that was revoked after the backup worked again, and only the manual said so.
- **Cause:** A backup cannot know of later revocations, and nothing waited for someone who does.
- **Fix:** A restore of a backup with any key begins [the wait](../waiting-for-an-administrator.md) `keys`, as an override does. Its text also asks for missing erasures, so no operator reads erased history first.
- **Wrong guesses:** None.
- **Cost:** A restored cluster serves no operator's key, and its waits stand, until an administrator has confirmed. Tests that restore and then use such a key now confirm first.
- **Test:** `GroupsTest.aRestoreTakesOutADeviceThatWasErasedSinceAndSuspendsKeys`, `StorageIT`.
