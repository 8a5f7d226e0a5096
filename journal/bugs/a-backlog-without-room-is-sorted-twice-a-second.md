# A backlog that lacked room was sorted twice a second

- **Found by:** CI, whose run of the manual's 500 seeds of `SimulationTest` failed once, on code that had passed it twice.
- **How it showed:** The example exited with an error near its usual end. CI's summary cut the message off before its cause, so the cause is inferred.
- **What points to it:** An example may take 3,600 s of CPU, and the job took 3,457 to 3,568 s in all. The kernel enforces that limit by counting ticks, and on a busy machine I measured up to 1.26 times the true time by ticks for some processes. The simulation has no clock, and I found no use of hash order in the engine.
- **Cause:** A long backlog whose wait has ended is judged only in a tick that has room for it, and tries again after 0.5 to 1 s. Each try put all its runs in order first. Rules 7 hold disordered backlogs for longer, so three replicas of one device made 13,254 such tries in two seeds. A shard that is short of room is a late one, and this made it later.
- **Fix:** `Sequencer.lacksOnlyRoom` skips a try that could release nothing. CI's summary now keeps the lines that name a seed, an exit code or a lack of memory.
- **Gain:** Seeds 1,000 to 1,019 of `compareUnderStrain` take 42 s of CPU, against 64 s before and 46 s for 0.6.0, in one run each.
- **Test:** `MeterTest.garbageThatOnlyLacksRoomIsNotSortedAtEachTry`.
- **Wrong guess:** I first took the added cost for the price of the new rules, spread over a flat profile. Times by seed showed that a few had doubled or trebled.
