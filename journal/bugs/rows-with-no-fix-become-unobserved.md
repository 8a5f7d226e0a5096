# A recomputation counts rows with no fix as unobserved

The developer, a model, found it by recomputing seeded trips with faulty clocks. Rows at 0,0 with a wrong date added their time to `unobserved_s`.

**Cause.** Their times put them outside the track, which left a gap in the count. Live, they had filled their places.

**Fix.** `LoneTimes` keeps such a row where its counter puts it.

**Test.** `RecomputingAsLiveTest.rowsWithNoFixAndNoDateStillFillTheirPlaces`.
