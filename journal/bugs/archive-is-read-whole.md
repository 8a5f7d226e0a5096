# Two reads can look into every object of the archive

The first is fixed as far as the manifest can tell, and the second is open. `ArchivingTest` shows them.

A page of visits needs the newest version of each, and a correction can lie in any later object. So `VisitLog.overlay` read the corrections of all objects that overlap the period, and with no period those are all.
A page now ends after 16 objects of its period, wherever in the archive that begins. Each object's entry in the manifest also gives the hours of the visits that it corrects, so a page reads the corrections only of objects that may correct its own.
Those hours are of all operators together, and objects that earlier releases wrote have none. So a large fleet with steady late positions still has a page look into the objects of its own hours.
The test's traffic is now logged under the current rules, since only those segments get the new hours.

The last lead of `ArchiveLookUp` asks for a device's rows of some times, whenever they arrived. `Hours` rules out most objects, but not for a time such as 1970 that some wrong clock shows in each.
Stopping early would take a replay for new positions, which is worse than the delay.

A feed no longer times out on a shard, but one request still goes on until it finds an alert. Ending a `Pass` by the clock was tried and taken out: `Feed` takes an empty pass for proof that there is nothing, and a stream ends at an empty page.
