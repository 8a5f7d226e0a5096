# A parked device whose last position jumped got an edit only after an hour

- **Found by:** a model that ran `bench all` on 0.6.0 at full size.
- **How it showed:** About 25 parked devices a slice never got the redraw's exit. The benchmark counted them among the wrong visits, and they were nearly all of those.
- **Cause:** The sweep asks how a silence leaves a device, with its held positions believed. One multipath jump then looked like a truck that had set off, and a moving device is awaited for an hour. The contract spares only those that are known to be moving.
  A second way led to the same end. A last position that came over 2 s after the edit, though it was taken before, and was still held when the sweep passed, was never looked at again.
- **Fix:** A device that stood, and has one undecided jump with no speed, gets the edit once it has been quiet for three of its intervals. That goes only for the pairs that come to the same whether or not the jump is true, by the rule that `EarlyEdits` already had for reporting devices. The jump stays undecided. A held position that was taken in the two minutes before the edit marks its device for a later look.
- **What it gains:** Of the 67,000 silent devices of `redraw` at scale 1, played through one engine, 169 and 153 had no alert after 150 s on two seeds. Now 9 and 10 have none. With the zones round them, and tracks only 70 s long, it was 143 and 167, and is 34 and 31.
- **An earlier decision:** Release 0.6.0 [chose the hour](../stops-and-sleeps.md) for two reasons, and a test pinned it. A new zone could be judged at the glitch's place, which the fix rules out. And the truck may have driven off, which is the cost below. The contract decides that: what cannot be told from a glitch is not known to be motion. That test now has two positions that lead away.
- **What lost:** Believing the jump early would raise its own alerts, such as a false exit, 50 s before the contract allows. Waiting out its minute and then sweeping is as safe as the fix, and four times as slow.
- **Cost:** A truck that really sets off with one position, states no speed, and then loses its link, now gets the edit with `presumed`. So it would have if the link had gone one position sooner.
- **Still open:** Of those 19 devices, 6 ended on a jump of two positions. The filter took the other 13 for moving with no jump in their last four positions. Those that I read had a drift of over 20 m.
- **Test:** `EditTest.oneJumpFromAStandstillIsNotKnownToBeMotion` and the five after it. The reference model has the rule too.
