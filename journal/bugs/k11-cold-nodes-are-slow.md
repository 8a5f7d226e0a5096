# Open: cold nodes miss 5 s at p99, and saves resume slowly after all lose power
- **Found by:** the developers of release 0.2.0, models, in the audit.
- **How it showed:** A p99 of 7.7 s with no fault on nodes that had just started. After a power loss of all nodes under load, saves resumed only after 19 to 60 s.
- **Cause:** A new JVM loads checkpoints and judges its log slowly, while the compiler takes a third of the cores. A sender's window is shared by all shards, so the last shard to have an owner holds up the rest.
- **Fix:** None was tried: what is left is to make loading and judging faster. Waits stand meanwhile, so alerts are late and not wrong.
- **Wrong guesses:** That a restarted node waits for some time-out before it is `healthy`. Six restarts with 36 shards on three cores took 6 to 9 s, and 27 s beside a build.
- **Cost:** None known.
- **Test:** None. It shows only under millions of devices, and by the clock, so [no simulation shows it](delays-that-no-simulation-shows.md).
