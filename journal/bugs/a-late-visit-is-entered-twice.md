# A late visit was entered twice

- **Found by:** CI's simulation, on seed 1141.
- **How it showed:** A late visit had two enters with one ID, and an exit just before the device's own enter.
- **Cause:** A visit that a late backlog leaves open is taken from the twin, to wait until the device has left too. The twin was then presumed to enter that zone again, at the same position. That passed for the visit that it had shown, so it was ended and logged with both enters.
- **Fix:** `OpenEnds` ends no visit to a zone that it has set aside. The reference model already ended none.
- **Test:** `SimulationTest.aLateVisitThatWaitsForItsEndIsNotEnteredTwice`.
