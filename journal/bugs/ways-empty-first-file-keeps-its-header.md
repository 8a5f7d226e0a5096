# A joined CSV file's header is not followed after a file with no rows
- **Found by:** the tester of the ways in, a model.
- **How it showed:** `device,time,lat,lon,altitude` came straight under `device,time,lat,lon,accuracy`, and altitudes were saved as accuracies.
- **Cause:** The first [fix for labels](ways-second-header-line-refuses-file.md) took a line for labels if it lacked any of the header's fields.
- **Fix:** For positions, it must lack the operator, the device, or both time and `seq`. In a file of zones the mistake only gets the file refused, and the stricter rule stays.
- **Wrong guesses:** None.
- **Cost:** Labels that would make a whole header are one, so an optional column whose label is not a known name is not read.
- **Test:** `JoinedInputTest.aHeaderIsFollowedAfterAFileWithNoRows`, which fails without the fix. The script is right afterwards.
