# A late visit was lost if the truck was heard again within the exit margin
- **Found by:** the tester of the rules, a model.
- **How it showed:** a truck came back into reach 10 m beyond a dock's fence. Its stay of 10 minutes gave no alert.
- **Cause:** by the backlog the visit was still open, as the margin held it. By the live positions it had never begun.
- **Fix:** under rules V3 such a visit ends where the reading does, unless the device has entered that zone since or may be entering.
- **Wrong guesses:** reading on through the next four positions would miss a truck that parks in the margin.
- **Cost:** a truck that went back in after its backlog was read had two visits, where it would have had one in time. Since rules 6 [the visit waits](../late-visits-that-end-in-a-margin.md) until the truck has left.
- **Test:** `OpenEndsTest`.
