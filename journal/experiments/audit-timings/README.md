# The audit's fleets under random timings

`export.py FIRST END` prints the fleets of those seeds, from the repository's root. `Fuzz FILE PATTERN FIRST COUNT` plays each device whose name matches to one engine, in so many timings, and compares its alerts with a calm twin's.
It needs the engine's test classes, and `-Dv=true` prints each step. `-Dv4=true` prints a digest of each run under the rules of 0.4.0, to compare two builds.
