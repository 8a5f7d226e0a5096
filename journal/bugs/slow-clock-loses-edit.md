# With one slow clock and one node down, a redraw was overridden by the shape that it replaced
- **Found by:** the tester who checked the record of requests, a model.
- **How it showed:** A redraw got 200 and was dated an hour back. A dated revision that had just come into force counted as pending, and was made again on top of it.
- **Cause:** `EditClock` voted only when an edit came. So a node's first edit had no earlier vote to break a tie of two clocks, and the earlier clock won.
- **Fix:** Each node votes once a second. With no earlier vote, two clocks that are over 2 s apart decide nothing while a third is silent.
- **Wrong guesses:** Breaking the tie with the catalog's last edit time would not do: the dated revision came into force after that. It was not built. The first fix let clocks within a minute decide, and the same tester lost a redraw with one of those. That script now gets a 503.
- **Cost:** Up to three small calls a second from each node. A node that starts while one replica is down and another's clock is wrong refuses edits until one of those is mended.
- **Test:** `CatalogTest.twoClocksThatAreFarApartDateNoEditUntilAThirdAnswers`, which fails without the fix.
