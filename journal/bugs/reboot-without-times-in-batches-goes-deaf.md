# A tracker with no times that rebooted within a batch went deaf

- **Found by:** the developer of the order stage, a model, with `WorkdayTest`.
- **How it showed:** It gave no alerts until its new count passed the old one.
- **Cause:** Its new numbers had all been judged, so those that came before number 1 were dropped as copies. Later batches were copies too, as they show no pace.
- **Fix:** Such low numbers are held until their request has ended, and [are new if they join up](../successions-of-single-positions.md) with a first number at another place. A device with no times also keeps 30 bits of its first place in place of 10.
- **Wrong guesses:** I blamed those 10 bits for one seed, which had another cause, so no test shows the collision. The first hold could be [prolonged by a trickle of copies](timeless-resend-alerts-twice.md).
- **Cost:** A copy with no time and a low number is held for 0.5 s.
- **Test:** `WorkdayTest.aFaultIsFollowedDespite`, whose seeds were wrong without the fix.
