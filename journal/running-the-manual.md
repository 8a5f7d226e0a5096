# Running the manual

Subject: Tests. Status: current.

`sh` blocks were run from the start. Whatever needed more than a running cluster was fenced as `console`, or put in a table, and so escaped: some ninety commands and requests.

Copying each command into a test would leave two texts to drift apart. So `ManualIT` takes them from the pages, shrinks their loads by rule, and plays each in a scene that is chosen by a pattern. A new `bench` line
needs no work, and a new kind of command fails `ManualTest` within a second. What this does not show is that a command works at the scale that the page gives it.

I considered a private mount and network namespace, where `/opt/waypost` and port 7400 could stand as written. It needs privileges that a contributor may lack, so paths get a prefix and machines get loopback addresses.
No systemd runs in the test. Its tools verify and enable the unit, and `ExecStart` runs as `nobody`, so `ProtectSystem` and its like are checked only for spelling.

The first run found that a command in the performance page exits 1, and that a Maven command meant nothing to the archive's users, who now get the client's jars. Typing commands as a newcomer found more than running
them did: `--linger 15m` was refused, and without a locale Java garbled `--zone Żerań`.

## Two cores

`mvn verify` took about 12 minutes on two cores, of which 4 were two tests that mostly wait out faults. They moved to a second step of CI, and it then took 8 minutes 46 seconds, a minute of that in a test that timed out.
That test removed a node from a toy cluster whose shards refuse to split, and passed only on a machine quick enough to remove it before the planner ordered a split.

Classes now run side by side, one for every eight cores. A port is silent while its node is killed, so two tests could have picked the same one. `FreePorts` therefore claims each block of ten by holding a UDP port.
