# Several abuses at once take quiet operators' p99 past 5 s (open)
- **Found by:** the developers of release 0.2.0, models, in the audit.
- **How it showed:** Quiet operators' p99 was between 5.7 and 14.4 s, on busy machines of 2 to 4 cores.
- **Cause:** Not found as a whole. Four shared queues had a part in it: the parsers, the admin key's lanes, a gateway's delay that counted for everyone, and second entries in flight.
- **Fix:** Those four are mended. One audit since, with its abusers, on three nodes of one core each and with no other load, held promise 7 at a p99 of 2.8 s (seed 2601, 20 devices a fleet, four cuts). The runs that failed were heavier and were not repeated, so it counts as open.
- **Wrong guesses:** None.
- **Cost:** None known.
- **Test:** None fails on every run. The audit's `fair_share` checks it.
