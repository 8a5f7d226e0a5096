# The console trimmed a device id that ends in blanks
- **Found by:** the tester of the clients and connectors, a model.
- **How it showed:** Show on the page of visits said that there was no such device. A job with over 50 such ids could not be given another van.
- **Cause:** Every field of a form was trimmed. The job's form sent all ids as typed text, which is saved in each spelling.
- **Fix:** The page of visits keeps the blanks if a device has them, and otherwise leaves them out. The job's form sends an exact list unless a new id has another spelling.
- **Wrong guesses:** The first fix left the blanks out only after a 404, so an id that was pasted with a tab was refused, as its tester, a model, showed.
- **Cost:** One more request for an id with blanks.
- **Test:** `ConsoleIT.anIdKeepsItsBlanksIfADeviceHasThem`. The job's form was checked only by the tester's script.
