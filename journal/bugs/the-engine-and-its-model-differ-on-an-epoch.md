# Open: the engine and its reference model differ on one epoch

- **Found by:** a run of `SimulationTest.theEngineAgreesWithTheReferenceModel` on 3,000 seeds that CI does not use.
- **How it showed:** On seed 21868 the engine gave epoch 2 where the model gave 1. That was before the last change to losses in a backlog, and was not run again.
- **Cause:** Not traced. It may be a false epoch.
