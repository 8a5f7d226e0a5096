# A container's limits were misjudged

- **Found by:** a model that compared 0.6.0 with what is published of Java in containers.
- **How it showed:** On a machine of 126 GiB, a limit of 2 GiB gave a first heap of 62 MiB. By reading, a node that had used up a quota of 1.5 cores showed a load of 75%, and so kept its standbys.
- **Cause:** The launcher worked a percentage out from the machine's memory, and Java applied it to the limit. `CpuLoad` divided by Java's count of processors, which is the quota rounded up.
- **Fix:** Both read the limit from the root of the cgroup file system, in either version. That is where a container has it.
- **Wrong guesses:** That `getCpuLoad()` could stand in. It counts all processors, also for a node that is pinned to a few.
- **Cost:** None.
- **Test:** `LauncherTest` and `CpuLoadTest.aContainersQuotaIsNotRoundedUp`, with made-up files. Neither has run in a real container.
