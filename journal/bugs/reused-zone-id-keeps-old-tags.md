# A zone that takes a forgotten id has the old zone's tags

- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** The enter into one customer's zone went to another's sink, with the other's properties.
- **Cause:** Two caches went by id and number, and outlived compactions.
- **Fix:** One cache, `Descriptions`, also goes by the catalog's generation.
- **Wrong guesses:** None.
- **Cost:** Tags are looked up again each minute, and not each hour.
- **Test:** `ZoneTagsTest.aZoneThatTakesAForgottenIdHasItsOwnTags`. The script then reached only the right sink.
