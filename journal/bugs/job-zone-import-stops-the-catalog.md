# An import of zones that name many devices stops the catalog

- **Found by:** the tester of the core, a model.
- **How it showed:** During an import of 60,000 zones of 100 devices each, another operator's edit waited 57 s and got 503s.
- **Cause:** For each device, `DeviceJobs.add` decoded the whole list of its last zone and walked back over that zone's links.
- **Fix:** Ids are compared where they lie, and a link's place is found in seven steps.
- **Wrong guesses:** None.
- **Cost:** None. Such an import is still one step of the catalog, and takes seconds.
- **Test:** `JobLoadTest.zonesThatEachNameManyTrucksAreSavedWithLittleGarbage`. In the script the other edit then waited 2.8 s on busy cores, and was not refused.
