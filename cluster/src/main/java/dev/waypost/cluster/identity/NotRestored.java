package dev.waypost.cluster.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.cluster.peer.Json;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Changes that were acknowledged, that the cluster then went on without, and that this node could
/// not make again because they might undo later ones. The status names them until an administrator
/// deletes their files.
public final class NotRestored {
  public static final String FOLDER = "not-restored";

  /// Ends the name of a file that has a GeoJSON feature on each line.
  public static final String ZONES = ".geojson";

  private static final Logger LOG = LoggerFactory.getLogger(NotRestored.class);
  private static final int MOST_UNCONFIRMED = 100;

  private final Path folder;
  private final Path unconfirmed;

  public NotRestored(Path stateFolder) {
    folder = stateFolder.resolve(FOLDER);
    unconfirmed = stateFolder.resolve("unconfirmed");
  }

  public void keep(String name, DurableFiles.Content content) throws IOException {
    Path file = DurableFiles.createDirectories(folder).resolve(name);
    DurableFiles.write(file, content);
    LOG.warn("The cluster has lost changes that cannot safely be made again. They are in {}", file);
  }

  /// For changes that were dropped from this node's log before it heard of their commit. An
  /// ordinary failover leaves such, so they are only logged, and only the newest files stay.
  public void keepUnconfirmed(String suffix, DurableFiles.Content content) throws IOException {
    List<Path> older = DurableFiles.list(DurableFiles.createDirectories(unconfirmed));
    if (older.size() >= MOST_UNCONFIRMED) {
      DurableFiles.deleteTree(older.getFirst());
    }
    Path file = unconfirmed.resolve(Instant.now().toString().replace(':', '-') + suffix);
    DurableFiles.write(file, content);
    LOG.info("Changes that were probably never acknowledged were dropped. They are in {}", file);
  }

  /// Takes out the zones and rows of erased operators. Nobody was promised the unconfirmed changes,
  /// so all of those go.
  public void erase(Set<String> operators) throws IOException {
    for (Path file : DurableFiles.list(unconfirmed)) {
      // A draft of control rows may be under way.
      if (file.getFileName().toString().contains(ZONES) || file.toString().endsWith(".json")) {
        Files.deleteIfExists(file);
      }
    }
    for (Path file : DurableFiles.list(folder)) {
      if (file.toString().endsWith(".json")) {
        eraseRows(operators, file);
      } else if (file.toString().endsWith(ZONES)) {
        List<String> zones = Files.readAllLines(file);
        List<String> rest = zones.stream().filter(zone -> !isOfAny(operators, zone)).toList();
        if (rest.isEmpty()) {
          Files.delete(file);
        } else if (rest.size() < zones.size()) {
          byte[] lines = (String.join("\n", rest) + "\n").getBytes(UTF_8);
          DurableFiles.write(file, out -> out.write(lines));
        }
      }
    }
  }

  private static void eraseRows(Set<String> operators, Path file) throws IOException {
    List<JsonNode> rows;
    try {
      rows = List.of(Json.read(Files.readAllBytes(file), JsonNode[].class));
    } catch (UncheckedIOException _) {
      return; // An administrator has edited the file.
    }
    List<JsonNode> rest =
        rows.stream()
            .filter(row -> !operators.contains(row.at("/value/operator").asText()))
            .toList();
    if (rest.isEmpty()) {
      Files.delete(file);
    } else if (rest.size() < rows.size()) {
      DurableFiles.write(file, out -> out.write(Json.write(rest)));
    }
  }

  private static boolean isOfAny(Set<String> operators, String feature) {
    try {
      JsonNode zone = Json.read(feature.getBytes(UTF_8), JsonNode.class);
      return operators.contains(zone.at("/properties/operator").asText());
    } catch (UncheckedIOException _) {
      return false; // An administrator has edited the file.
    }
  }

  public boolean hasAny() {
    String[] names = folder.toFile().list();
    return names != null && names.length > 0;
  }
}
