# A small gap soon after another was forgotten

- **How it showed:** a visit in a small gap got no `late` alerts if an unfilled hole lay one to three positions before it. The model had the same exception, so no simulation saw it.
- **Cause:** a hole keeps the four usable positions after it, for the track filter. `Outages` had room for one such hole, and a second would have cut the first one's short.
- **Fix:** several holes await their following positions at once, in the engine, its snapshot and the model. That is four at most, unless unusable positions lie between them.
  Past 16 the oldest stops collecting, and is still remembered.

| Way | The four spacings in `LateBacklogTest` | An outage, then 320 small gaps | Seeds that differ from the model, of 2,000 |
|---|---|---|---|
| Before | 3 wrong | Kept | 4 |
| A list of fresh holes | Not run | **Its visit is lost** | Not run |
| **That, and of 256 dormant holes the first to expire makes room, not the oldest** | Right | Kept | The same 4 |

The seeds were 1,000 to 1,499 and 780,000 to 781,499. The four are 780165, 780196, 780826 and 780935.

Only deleting the exception was not tried, since the earlier hole would lose the positions that tell a visit from a glitch.

The cost was not timed. A device with no hole runs the same code as before. If 0.5% of positions are lost at random, about 1.5% more holes are kept.
