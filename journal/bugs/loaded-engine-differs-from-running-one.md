# An engine that was loaded decided otherwise than one that ran on

- **Found by:** a model that tested 0.6.0, first with two engines in one process and then on three nodes.
- **How it showed:** After a restart, a logged enter had gained `first_seen` under the same id, and a sound replica was set aside. In one process, three seeds of about twenty also gave other saved bytes.
- **Causes:** Four things were in memory and in no snapshot.
  - A change could leave a device an empty set of episodes, which a snapshot has as none. Five places told the two apart.
  - A load worked the flag `WAITING` out afresh. A running engine leaves it as it was until the device's next turn, which may be put off.
  - The last tick's delays stayed in force. An erasure, which runs between ticks, read them when it dated a run's arrival.
  - A loaded engine learned only at its first tick that look-ups are answered. A compaction runs before that, and so treated doubted positions otherwise. One new seed in 1,400 showed this.
- **Fix:** Under rules 7, `EpisodeRows.read` gives null for an empty set, a load keeps the flag as it was saved, a tick's delays end with it, and a snapshot says whether look-ups are answered.
- **Not chosen:** Mending the two places that left an empty set, and the one that left the flag stale. The next such place would bring the bug back.
- **Cost:** None that can be measured. A cluster that is still under rules 6 has all four.
- **Test:** `ReloadTwinTest`. With each of the first three fixes left out in turn, it fails on 3, 2 and 1 of its first 20 seeds, and its usual seeds have one of each. With all fixes, the twins agreed on the new seeds 3000 to 3999.
