# The engine and its model differ on fresh seeds

The developer of the order stage, a model, ran `SimulationTest` on the 1,000 seeds from 781,500 on. In 781,947, 782,413 and 782,495 the engine's alerts are not the reference model's. Release 0.4.0 fails the same three.

It is still open. The cause has not been traced, so it is not known which of the two is wrong.

`SimulationTest.theEngineAgreesWithTheModelOnEverySeed` is expected to fail.
