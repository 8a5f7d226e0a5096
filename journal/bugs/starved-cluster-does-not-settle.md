# A starved cluster has not settled five minutes after an overload

- **Found by:** a developer, a model, in a run of CI with a load of 185.
- **How it showed:** In the manual's example of `bench --overload`, 4,020 devices still counted as waiting five minutes after the last position. That cluster had saved 17,000 positions a second.
- **Cause:** It is not known, and the logs were deleted. On four cores of their own, that build and two earlier ones saved about 200,000 a second and settled in 70 s. So lack of CPU is the guess.
- **Fix:** Open. The seeded tests that this release added to `record` and `engine-legacy` ran on every core, ahead of that example. They now use four threads, with all their seeds. The example and its limit are unchanged.
- **Wrong guesses:** A late change to the engine was suspected first, but the builds before and after it behaved alike.
- **Cost:** Those two modules take longer to test.
- **Test:** None shows it on every run.
