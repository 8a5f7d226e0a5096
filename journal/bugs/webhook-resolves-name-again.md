# A webhook's name was looked up again, and the post went to an address that had not been checked
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** A node that allowed only 127.0.0.2 posted to 127.0.0.1, when the JVM's and Vert.x's look-ups of one name differed.
- **Cause:** The address that was checked still carried its name, and Vert.x resolved that.
- **Fix:** Vert.x is given the address as a literal. The name still goes into `Host`, SNI and the check of the certificate, which was tried by hand against an HTTPS server.
- **Wrong guesses:** None.
- **Cost:** None.
- **Test:** `WebhookAnswersTest.thePostGoesToTheAddressThatWasChecked`, which fails without the fix.
