# A new owner sends its checkpoint again and again while the follower installs another

- **Found by:** a model that tested 0.6.0 at full size.
- **How it showed:** A shard changed owner while a returning node was fetching its checkpoint's segments. The new owner logged `Sending the checkpoint` 15 times a second.
- **Cause:** The follower refused the first megabyte at once, and the owner tried again after 50 ms. It never asked again how far the follower's log reached. So once that had the earlier checkpoint, it was sent a whole other one, where the log would have done.
- **Fix:** The follower answers only once it has finished installing. After a transfer that failed, the owner asks where the follower's log ends before it sends another.
- **Cost:** One more round trip after each failed transfer.
- **Wrong guesses:** None.
- **Test:** `ReplacedCheckpointTest.aNewLeaderSendsNoneToAFollowerThatWasInstallingTheLastLeaders`.
