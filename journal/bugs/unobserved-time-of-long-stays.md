# Corrected long stays had the wrong unobserved time
- **Found by:** a developer, a model, by reading, while checking a report that 65 of 37,059 visits of a simulated six hours had too little `unobserved_s`.
  That run no longer differs: all 40,999 visits have the same times and `unobserved_s` as sent and as sorted by time.
- **How it showed:** A stay of 33 hours had 1,010 s unobserved near its start and 310 s near its end. A backlog split it in the middle, and each part had 1,320 s.
  A stay through a backlog of 253,000 positions, which is judged in two parts, had none of its 1,320 s.
- **Cause:** A review reads a few hours, and takes what lies outside them as the published time less what those hours had without the late positions.
  That gives the sum of both sides, and it holds only if the published visit has taken in none of the late positions.
- **Fix:** In those two cases `UnobservedTime` has an engine follow the saved track beyond the window. For a split it follows only the later side, which is recent and still kept, and subtraction gives the earlier.
- **Not built:** Widening the window to the whole stay, which fails at 250,000 positions. Always counting, which would read weeks of a parked trailer's track at each straggler.
- **Cost:** One more pass over the rest of the stay, when a long stay with other gaps is split.
- **Test:** `AwkwardCorrectionTest.eachPartOfALongStayThatIsSplitHasItsOwnUnobservedTime` and `aStayKeepsItsUnobservedTimeThroughABacklogThatIsJudgedInParts`. Both fail without the fix.
