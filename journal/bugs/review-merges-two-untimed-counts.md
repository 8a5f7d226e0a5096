# A review merged two counts of a tracker with no time

- **Found by:** a model that tested the fix in `untimed-positions-keep-their-arrival.md`. No release had it.
- **How it showed:** A tracker with only a `seq` restarted its counter. Its alerts were right, and a review then deleted its later visits or dated them before its first position.
- **Cause:** `UntimedRows` began a count only where its own engine saw a restart and the position was not late. That engine answers no look-ups, and can take a new count for copies or a backlog.
- **Fix:** A used number with another place begins a count, together with the rising numbers just before it. So does a rise below the count that ends short of it or came at its pace. The end of an old count that comes after the next has begun stays with the old one.
- **Cost:** A backlog from before the first position whose end never comes keeps its time of arrival, as in 0.6.0.
- **Test:** `UntimedRestartTest`.
- **Still wrong:** Of 998 generated trips with one restart, 14 have right visits on 0.6.0 and wrong ones now. Most have late positions around the restart.
