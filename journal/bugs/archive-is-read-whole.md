# Two reads can look into every object of the archive

The first is partly fixed, and the second is open. `ArchivingTest` shows them.

A page of visits needs the newest version of each, and a correction can lie in any later object. So `VisitLog.overlay` read the corrections of all objects that overlap the period, and with no period those are all.
A page now ends after 16 objects, and reads corrections only from the objects that share an hour with those. Its test fails without that. The original test has all its objects in one hour, and still fails. A page whose first objects lie outside its period still reads all of that period.

The last lead of `ArchiveLookUp` asks for a device's rows of some times, whenever they arrived. `Hours` rules out most objects, but not for a time such as 1970 that some wrong clock shows in each.
Stopping early would take a replay for new positions, which is worse than the delay.

A feed no longer times out on a shard, but one request still goes on until it finds an alert. Ending a `Pass` by the clock was tried and taken out: `Feed` takes an empty pass for proof that there is nothing, and a stream ends at an empty page.
