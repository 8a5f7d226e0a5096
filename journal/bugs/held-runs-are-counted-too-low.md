# Held runs were counted at half their size

- **Found by:** a model that tested 0.6.0, with counters that skip by chance.
- **How it showed:** The live heap reached 2.5 times what the budget counted, and the operator was refused too late.
- **Cause:** The estimates were made from fields, and never checked against a heap. A run of two positions keeps a second `Fix` and a buffer of 384 bytes, and many runs keep two tree entries each. None of these was counted.
- **Fix:** `Run`, `Backlog` and `Runs` count what they hold. These are bytes for each device, by the heap of an engine that was just loaded:

  | Each device holds | Heap | Counted before |
  |---|---|---|
  | Nothing | 435 | 480 |
  | 2 positions after an outage | 2,532 | 2,004 |
  | 60 of a counter that skips | 18,492 | 11,846 |
  | 60 in pairs among gaps | 35,939 | 17,800 |
  | 60 that are shuffled | 37,371 | 30,332 |

- **Wrong guesses:** An earlier reading found the estimate "about right". That holds only for a run of one position.
- **Cost:** An operator that holds such runs is refused sooner.
- **Test:** `HeapCountTest` compares the count with a histogram of the live heap. They differed by 16 to 47%, and now by about 1%. It measures in a process of its own: beside other tests it was once 0.8 MB off, since the heap changes for other reasons there.
