package dev.waypost.fleet.sim;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.fleet.world.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/// All that it takes to simulate a run again, and so to know its truth. Stored as `run.json`.
///
/// @param simulator rises whenever the same scenario would give other positions or zones
/// @param startMillis the run's start since 1970
public record RunRecipe(int simulator, Scenario scenario, long startMillis, FleetSlice slice) {
  private static final int SIMULATOR = 1;
  private static final String FILE = "run.json";
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  public static RunRecipe of(Scenario scenario, long startMillis, FleetSlice slice) {
    return new RunRecipe(SIMULATOR, scenario, startMillis, slice);
  }

  public static RunRecipe read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    RunRecipe manifest;
    try {
      manifest = JSON.readValue(Files.readAllBytes(file), RunRecipe.class);
    } catch (JacksonException e) {
      throw new IOException(file + " is not what simulate wrote: " + e.getOriginalMessage(), e);
    }
    if (manifest.simulator() != SIMULATOR) {
      throw new IOException(
          file
              + " is from version "
              + manifest.simulator()
              + " of the simulator, and this is "
              + SIMULATOR);
    }
    return manifest;
  }

  public void write(Path folder) throws IOException {
    Files.writeString(
        Files.createDirectories(folder).resolve(FILE), JSON.writeValueAsString(this) + "\n");
  }
}
