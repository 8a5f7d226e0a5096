# Requests that come together pass the limits of sinks and keys
- **Found by:** the tester of the guards and limits, a model.
- **How it showed:** 150 sinks, and 1,017 live keys.
- **Cause:** The rows were counted in one view, and the new one was put with no expectation. Sources had the same mistake.
- **Fix:** `CountedRows` commits the new row together with a row that stands for its set, on condition that this is unchanged. Only an operator's newest 1,000 revoked keys are kept, so that the table is bounded too.
- **Wrong guesses:** None.
- **Cost:** One small control row for each operator. Nodes of 0.2.0 do not take part, so the race is open until they are gone. Each use of a forgotten key costs one read of the control group.
- **Test:** `KeysTest.requestsThatComeTogetherKeepToTheLimit`, which fails without the fix. The script is right afterwards.
