# Reading segments past the page cache leaked memory outside the heap
- **Found by:** a developer of release 0.6.0, a model, in a profile of `day` at scale 1. No release had it.
- **How it showed:** As CPU. Merging segments spent 37 ns a position in the kernel, clearing fresh pages for reads that go into the same buffer each time. Nine threads that each read 64 MB in that way left the process 600 MB larger. At scale 1 on three machines of 16 GiB, nodes grew by about 0.5 GB a minute, and the kernel had killed two of them after 745 s of load.
- **Cause:** With direct I/O, Java reads into an aligned buffer of its own unless it is given one. JDK 25.0.3 takes that from the thread's cache, and if it is not aligned it allocates another and never frees the first (`Util.getTemporaryAlignedDirectBuffer`). That goes on until `malloc` happens to return an aligned address, which takes up to 256 reads of 256 KiB. Each checkpoint has a new thread, and so began again.
- **Fix:** Only `UncachedInput` and `UncachedOutput` can open a file in that way, and both use aligned memory of their own. So does the trial read that shows whether a file system has direct I/O, which lost 8 kB for each file. In the same run with the fix, no node's memory grew by more than 0.01 GB between its sixth minute and its twentieth.
- **Wrong guesses:** The first reproduction read on one thread. It grew by 24 MB and then stopped, which looked like no leak. Every earlier look at memory had been at the heap, and runs of a few minutes on large machines could not show it.
- **Cost:** None. The copy that Java made is now ours.
- **Test:** `PassingReadsTest.threadsThatReadLeaveNoMemoryBehind`. Without the fix its process grows by 178 MB, where 56 are allowed.
