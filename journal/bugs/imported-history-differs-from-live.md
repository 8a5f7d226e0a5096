# Imported history gave other visits than the same positions sent live

The developer, a model, found these with a new law of `TwinsTest`, `soDoesHistoryFromBeforeTheFirstLivePosition`. A lead of the tester of the record of requests, a model, pointed to the first. At first 18 of 120 stories differed.

| How it showed | Cause | Fix |
|---|---|---|
| Each imported row with no fix added two steps to `unobserved_s` | Such rows were dropped, which left gaps in the count. So were live ones with no `seq`, if the device reports less than once a minute | They keep their places, which are found once imported and live rows are merged |
| After an import, an edit between two uploads of a recording gave visits that were dated days later, and removed the right ones | The moment of the import counted towards the pace of the device's clock | History has no pace |
| An import that filled a gap met today's zones, if the job's period ended within that gap | The run did not see the live position after the gap | The track of a device that does not keep our time is gathered a day further |

**Cost.** Such a device can get two more passes.

**Test.** That law, with stories 101,028 and 101,098, and story 21,241 of `soDoImportsThatOverlapLivePositionsAlsoIfTheyThenComeLive`.
