# Held runs filled the heap of a starved node

This is open. `AbuseIT.fiftyThousandCountersThatSkip` showed it once, in its case of counters that skip by chance, in the last whole CI before release 0.6.0.

- **How it showed:** Three nodes had one core and 2 GB each. They fell behind, full collections came every few seconds, and owners kept changing. After eleven minutes one node ended with `OutOfMemoryError`. The other two went on changing owners, and the test's sender was still waiting nine minutes later, when I ended the job.
- **What filled the heap:** On a surviving node, 1.3M each of `Run` and `Fix`, and over a million each of `Gap` and `Backlog`, took about half of 1.4 GB. Nearly every position of such a counter is a held run of its own.
- **Likeliest cause:** Being late lengthens waits, so more is held. The node that died also took on further shards as owner, heir and standby, with its heap nearly full. I did not trace why no budget refused the positions in time.
- **Is it new?** Probably not, but that is not shown. The case ran alone three times each on d286aea4 and ab97af36, side by side. Two of each passed, and one of each was still running at my limit of seven minutes. Their live heaps were alike, at 0.3 to 0.7 GB after three minutes, and up to 1.1 GB after six. It had passed in a whole CI on 4237699e.
- **Not tried:** Holding single positions flat, and counting a shard's held runs before a node takes it on.
- **Test:** That case, which is not marked, since it fails only now and then.
