# `faults --upgrade-from` calls a sound upgrade broken
- **Found by:** the fixer of membership, a model.
- **How it showed:** Seed 32 from 0.2.0: 341 of 15,108 alerts differed, nearly all in `noise_m` alone.
- **Cause:** The calm run had the new rules throughout, and the cluster had the old ones until its last node was replaced.
- **Fix:** `RuleChange` tries calm runs that change rules at each half second of the last node's upgrade. Each device must equal one of them, field for field.
- **Wrong guesses:** None.
- **Cost:** Up to a hundred more runs of the engine after an upgrade.
- **At first too lenient:** the tester of the fixes to the server, a model, read this check. Any device could pass by the current rules throughout, so rules that began too early went unseen. Now that run counts for all devices or for none. Each device still picks its own moment within the last node's upgrade, since senders retry and a position may be logged well after it was sent.
- **Test:** The command itself. Seed 32 with 3 faults at scale 0.0001 then held promises 1 to 4 and 6. That is a smaller run than the one that failed. An earlier run, seed 31 on two cores, was stopped after 500 s with no verdict.
