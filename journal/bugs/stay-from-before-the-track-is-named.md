# A stay from before the kept track is named, though only its end moves

This is open. A [recorded run](../recorded-runs-of-visits.md) found it.
`Splice.of` moves its first joint back to the start of a disputed stay, past the moments at which both sides were inside. If retention has dropped that start, the stay is named as not judged.
`ApplyingTest.aStayWhoseStartIsDroppedIsLengthenedIntoThePeriod` shows it.
