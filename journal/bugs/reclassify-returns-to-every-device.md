# Open: A reclassify comes back to every silent device while one is held up

- **Found by:** a model that traced [seed 1020 of the simulation of slices](slices-differ-on-two-seeds.md). The code is the same in 0.6.0.
- **How it showed:** A device that was reclassified had a position from before the order believed later. One engine then reclassified it again and presumed an exit. A slice that held it alone did not, and dated the exit by a position. Replicas have the same slices, and agree.
- **Cause:** `Sweep` keeps an unfinished order by operator, and does not know which devices it is unfinished for. So each second's retry visits all that have not been heard since the order, and notes a reclassification for each.
- **Fix:** None yet. In a trial, a retry that passed by the devices which were done made the two engines agree. That needs a saved mark for each device, behind a provision.
- **Test:** `EditTest.askingReclassifiesADeviceOnceThoughAnotherIsHeldUp`, marked as a known bug.
