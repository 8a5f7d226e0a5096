# Two reads can look into every object of the archive

Both are open. `ArchivingTest` shows them.

A page of visits needs the newest version of each, and a correction can lie in any later object. So `VisitLog.overlay` reads the corrections of all objects that overlap the period, and with no period those are all.
Ending the page after some objects, as the feed does, would not help. The likely cure is to find the page's first versions, and then read corrections only for their times. That has not been tried.

The last lead of `ArchiveLookUp` asks for a device's rows of some times, whenever they arrived. `Hours` rules out most objects, but not for a time such as 1970 that some wrong clock shows in each.
Stopping early would take a replay for new positions, which is worse than the delay.

A feed no longer times out on a shard, but one request still goes on until it finds an alert. Ending a `Pass` by the clock was tried and taken out: `Feed` takes an empty pass for proof that there is nothing, and a stream ends at an empty page.
