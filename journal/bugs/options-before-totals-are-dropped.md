# Options before a subcommand were dropped

**Found by** a model that tested 0.6.0. `waypost visits --exited-from … totals --by zone` exited 0 and billed all time.

**Cause.** Picocli fills in each command of a line, and runs only the last. `visits` is the only command with both options and subcommands today.

**Fix.** `UnusedOptions` refuses any option before any subcommand, by name, so a later command cannot repeat the mistake. Handing the options down was the other way. It would have needed a rule for an option that is given on both sides, and a refusal all the same for those that the subcommand lacks.

A reading of the other commands found options that one mode ignored: those of local nodes beside `--url` in `bench` and `faults`, `--duration` on local nodes, and those of a cluster beside `simulate --out`. They are refused too.

**Test.** `MessagesTest`. Six of its cases fail without the fix.
