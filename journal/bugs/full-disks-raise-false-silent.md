# Full disks raise false `silent` alerts

- **Found by:** the tester who recorded requests under faults, a model.
- **How it showed:** While full disks refused positions for 145 s, 18 of 20 vans that never missed a report were called silent.
- **Cause:** Waits stood still for only 3 s after each refusal, although the owner knew that it would refuse anything.
- **Fix:** The owner counts the whole time as an outage.
- **Wrong guesses:** None.
- **Cost:** Waits for missing positions stand still for as long as the disks are full.
- **Test:** `ShardsTest.noDeviceFallsSilentWhileFullDisksRefuseIt`. The script then saw no `silent`.
