# An override does nothing for a group that lost its quorum during a change of voters

- **Found by:** a lead from reading the code, by a model.
- **How it showed:** Two of four voters were left while the fourth was being dropped. The group could elect nobody, its status said `electing`, and an override passed it over.
- **Cause:** An election in a joint configuration needs a majority of the old voters and of the new. `Remains` counted only the new.
- **Fix:** A report carries both lists. `Remains` needs a majority of each, and names those who are missing from either.
- **Wrong guesses:** That it could lose data. It only left the group without an owner.
- **Cost:** None known.
- **Test:** `SurveyTest.aChangeOfVotersThatIsUnderWayNeedsAMajorityOfTheOldOnesToo`, which fails without the fix.
