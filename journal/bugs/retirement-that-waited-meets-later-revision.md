# A retirement that waited for its turn closed stays under a later revision
- **Found by:** `HandOverTest`, on a storm that was recorded for the pin of 0.5.0 (seed 234).
- **How it showed:** The operator was ten minutes behind on its allowance of work. A retirement that was ordered at 345 s closed a stay under a revision dated 719 s. The position queued behind it then opened the next stay under revision 1, so the pair went back.
- **Cause:** Queued rows meet the clock and the catalog of their arrival. A queued retirement met those of the tick in which its turn came.
- **Fix:** `Arrears.Retire` carries its moment, under `RETIREMENT_KEEPS_ITS_MOMENT`. One that older rules left in the queue gets the moment of the upgrade.
- **What failed:** I also had the returning device start from the undated revisions of its row's arrival, in place of the newest. Seed 126 then went back a revision, so a device that comes back still meets the newest. That can be one revision early, but never goes back.
- **Wrong guesses:** An allowance of 0 puts nothing off, since each tick gives at least 1. The first test therefore passed without the fix. A price does put work off.
- **Cost:** Two numbers for each queued retirement.
- **Test:** `RetirementTest.oneThatWaitsForItsTurnMeetsNoLaterRevision`, whose two put-off cases fail without the fix.
