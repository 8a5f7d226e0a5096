# On a slow disk, a trickle of old positions waited for seconds
- **Found by:** the developer of the order stage, a model, who ran the audit with every sync taking 100 ms to learn why it had failed on a busy machine.
- **How it showed:** Live positions were saved in 0.6 s, and requests of 25 to 150 recorded ones in 2 to 7 s. Their devices' first waits start again while backlog is kept waiting, so the calm p99 was 23 and 25 s in two runs.
- **Cause:** An owner has three entries in flight at most, and keeps the last place for live positions. When an entry takes half a second, any trickle keeps two in flight, so every new entry is in the last place. That took one batch of backlog, however small, and none while another was in flight.
- **Fix:** Backlog rides along in that entry until half a portion of it is in flight, which is about 13 ms of work. The same run then saved such requests in 0.7 to 1.6 s, and had a p99 of 5.6 s.
- **Wrong guesses:** That slow saves lengthen a first wait by more than the rule allows. They do not: [the account](../calm-p99-of-the-audit.md) has the parts.
- **Cost:** A live position in the last place can have those 13 ms of backlog beside it, where it had one batch.
- **Test:** `SchedulerTest.andATrickleOfBacklogKeepsUpWithThem`, which fails without the fix.
