# A test that hangs takes the whole run, and leaves no stacks

**Found by** a model that read the known bugs of 0.6.0. Both hangs of that release, in the jobs `cluster` and `abuse`, had to be noticed from outside.

**Cause.** Neither `.ci/runner.py` nor JUnit had a time limit.

**Fix.** `.ci/reaper.py`, which is already the parent of all that a job starts, now has an alarm. It prints each process, and each JVM's threads by `jcmd Thread.dump_to_file`, since SIGQUIT leaves out virtual threads and would go to a node's own log. Then it fails the job.
The limit is three times the job's declared length and 15 minutes, since jobs of low priority can take over twice their length in a sound run. JUnit gives each test 30 minutes, which also covers `mvn verify`.

**Test.** `.ci/test_reaper.py` hangs a JVM on a virtual thread, and finds that thread in the output.
