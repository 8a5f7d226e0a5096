# Readers and sinks of all operators lost alerts with no word, or paused for no cause

**Found by** models that tested 0.6.0, in four scripts.

| What happened | Cause | Fix |
|---|---|---|
| The admin key's feed and such a sink passed over one operator's spool | The note of what is gone for any operator left out those that were spooled, though only their own sinks can read a spool | That note moves for every alert that leaves a whole segment |
| A sink from `start` lost alerts and went on | The start never counts as expired | The sink's cursor notes when it began, as a reader's does. A later drop pauses it |
| Adding nodes dropped alerts that were two thirds of a spool | A file from before a split counted whole in each half, and each shard had only its share | Files count by their share, and the node's sum decides |
| A sink that had had everything was paused after a restart | A change of a visit counts as dropped, for the sake of their own feed, but wakes no sink. So its saved place stayed before it | Retention waits for the saved place, which is moved past every finished segment |

Reading the code gave two more. A sink from a time before what is kept paused at once, though it had lost nothing. And a lane moved past a loss before its pause was saved, so a control group with no quorum made the loss silent.
A lane now stays before the loss. Resuming the sink notes in its cursor that the losses so far are known. That stamp is taken from the feed's end and not from a clock, or a shard whose stamp is ahead would pause it for ever.

Separate notes for alerts and for changes were my first plan for the fourth. They would have left the same false pause after a split, where the other half's alerts count too.

**What is left.** A sink from `start` whose receiver is down can be paused when another sink's spool is released, though it could never have read that. A sink from `start` that 0.6.0 added has no stamp, so it is told of losses only once it has delivered something in that shard.

**Test.** `ReadersOfAllOperatorsTest`. The split itself is shown only by its script.
