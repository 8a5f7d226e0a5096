package dev.waypost.fleet.drive;

import java.io.IOException;

/// Something done to a cluster while a load runs.
public interface Disturbance {
  Disturbance NONE = _ -> {};

  void run(RunClocks pace) throws IOException, InterruptedException;
}
