# The console misled on hours, groups and totals

**Found by** a model that tested 0.6.0, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| 220 daytime alerts pushed both night exits off "Out of hours" | The choice was a sink's filter, which passes zones with no hours, and there was no other | It leaves those zones out, and a second choice takes them in. Type and zone can be chosen too |
| A stay over a month's end was billed in both months | Days picked the stays that overlapped them | They pick by the exit, for the list and its download too. Overlap can be chosen, and then the page says what that does |
| A joined stay opened as its first visit | The link named only the first episode | It carries the gap and the tag |
| "New group" replaced one from another tab | The page looked only at its own old list | The node obeys `If-None-Match: *`, in the commit that makes the group |
| `tr-1, tr-2` was saved as one id | An id may hold a comma | Such a line is refused unless a device has that id |
| A mistyped group showed as an outage, and a mistyped device as no totals | Every failure went to the banner. Nothing looked the device up | The list shows the refusal. The node refuses the device, and the page looks it up across operators |
| A reload or another clock dropped filters and a group's edits | Only the fields held them | Filters are in the address, and edits in the tab's storage |
| A preview hid new hours and customers | It compared neither | It compares the time in hours and the zone's own properties |
| A locked zone offered Edit and Delete | Nothing looked at the lock | Only the admin key is offered them |
| Refusals named options and parameters | They were the node's words | `refusals.js` rewords them for every request |

The feed has no filter by zone, so the page applies that itself.
The list found its start by how full a page was, which says nothing under a filter. A filtered list now reads each look back to its end.

**Cost.** That search reads up to 250 pages, and the list says so if it gave up. With days chosen, open stays are no longer listed by default.

**Wrong guess.** Splitting a line at its commas would be kinder, but it turns a pasted row of an id and a name into two members.

**Tests.** In `ConsoleIT`: `twoNightExitsAreFoundAmongTheDaysAlertsAlsoAfterAReload`, `aStayOverAMonthsEndIsBilledOnceAndOpensWhole`, `aNewGroupReplacesNoneAndOutlastsAReload` and `aPreviewShowsNewHoursAndCustomersAndALockedZoneOffersNoEdit`. No test reaches the search's limit.
