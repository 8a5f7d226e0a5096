# What an erasure leaves of a device

Subject: Erasure. Status: current.

## The problem

In 0.4.0 a device that touched the period was removed from the engine whole. That was sure to take every erased place, but it also took waiting positions, due reviews and the marks of what had been judged.
A device that did not seem to touch the period kept whatever its author had overlooked, and that came back in later alerts. Testers showed eight bugs of these two kinds.

## The design

| Part | What it does |
|---|---|
| `ErasedPeriod` | The one test of what is covered, for the store, the engine and new alerts |
| `ErasedStays` | Ends only the stays that overlap the period. It pins their zones, so the next position is worked out afresh for them |
| `ErasedPlaces` | Turns each waiting position of the period into one with no fix, and clears the places at the ends of runs and outages |
| `ErasedDecisions` | Drops new alerts and corrections of the period before they are stored, whatever state they came from |
| `ErasureBook` | Notes how far the device had been judged, and which stays may yet run into the period |

## Options

Unless a row says otherwise, the others lost by argument.

| Question | Chosen | Others, and why not |
|---|---|---|
| Waiting positions of the period | They lose their places and keep their numbers | Taking them out opens a gap, which is then waited for, and every run would have to be cut in two. Judging them at once would end the wait for a backlog early |
| Stays that do not overlap | They go on | Locating the device afresh is simpler, but it ends a stay that only the exit margin keeps open |
| A stay that a later backlog carries over the period | The engine ends it at that very position. The shard lends it the periods for each entry, so they are in no snapshot | Ending it after the entry was built first. A backlog in one request then lost the rest of the stay |
| An open stay that was last seen before the period | It is hidden until a position shows whether it reached the period | Ending it at once was built first. The twin test then lost or shortened a visit outside the period in 48 of 1,000 trips |
| How reruns learn of the restart | From the erasure's note | A row in the track would need a new kind of event, and both bits for those are in use |
| The check that nothing is forgotten | Two trips differ only in where the erased positions were, and their engines must then be equal byte for byte | A table of fields by reflection cannot see into state that lies encoded, and says only that someone has thought of a field |

The check uses a strict operator, since the track filter keeps its last velocity and short hashes of places. It leaves out the digest.
