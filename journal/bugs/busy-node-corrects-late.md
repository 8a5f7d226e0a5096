# A busy node corrects single late positions up to an hour late

This is open, and is only a delay. The developer, a model, found it by measurement. Each review judges about 1,100 positions, so a busy node shelves those that seem harmless until one review will do.
[The profile](../no-review-left-out.md) shows that the cost is CPU, over half of it in the run itself. Dismissing such positions gave wrong visits, and making the run cheaper has not been tried.

A node used to shelve them once reviews took 1% of their thread, which was a choice and no lack of CPU. It now does so only above half, as `CorrectorTest.reviewsArePutOffOnlyWhenTheirThreadIsShortOfTime` shows.
That can cost a node with many such positions half a core. It has not been timed.

**Test.** `CorrectionTest.aBusyNodeFillsAGapWithinMinutes`, marked as a known bug.
