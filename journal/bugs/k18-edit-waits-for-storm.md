# Open: in a storm, an edit reaches some parked silent devices only when the storm has drained
- **Found by:** the release's runs of `bench all`, by a model.
- **How it showed:** 77 to 162 s for the slowest, where the manual says 10 s.
- **Cause:** by reading, a device whose last position queued as backlog is not swept while any of its operator's backlog is refused, since its next positions may be among that. Those were not the bench's slowest, which had [another cause](straggler-waits-for-storm.md).
- **Fix:** only of a neighbour: a parked device whose last positions were held behind a gap was passed over, and waited an hour. Under rules V3 it is swept once they are judged. For the storm there is none. Sweeping at once would let our own delay change alerts, and to wait only for the device's own sender the log would have to name senders. A device that is parked, and one that has driven off and whose positions we refuse, leave the same log, so no rule in the engine alone is right for both.
- **What no rule in the engine can do:** two trucks each have a position from a dock logged as backlog, and then the dock is redrawn while backlog is refused for 20 s. One has switched off. The other drove out before the edit, and the positions that show it are among those refused. Their shard's log is the same. The first is owed an exit by the edit after 10 s, and the second an exit by movement, under the old revision and with another id. A delay is allowed and a wrong alert is not, so both wait. A second developer, a model, looked for a way to tell them apart. Naming senders in the log would free only trucks whose own sender is not held up, and for two trucks behind one gateway the input is still the same.
- **Wrong guesses:** letting every held position leave the device marked for the sweep gave the next edit no grace, at `SimulationTest` seed 1566. So did marking it again in a deep pass, at seed 1039.
- **Cost:** None known.
- **Test:** `EditTest.soIsOneWhoseLastPositionsWaitBehindAGap` fails without the fix. `EditTest.aParkedDeviceThatQueuedBehindAStormIsSweptAfterTenSeconds` is marked as a known bug, and `aDeviceThatDroveOffBehindAStormIsNotSwept` is the other truck.
