package dev.waypost.cluster.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.peer.Json;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.model.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// The erasures that a restored cluster carries out before it serves: those of its backup, and
/// those of a file with a line of JSON for each, as the API shows them.
public record ErasureList(List<Erasure> later) {
  private record Line(
      @Nullable String id,
      @Nullable String operator,
      @Nullable String device,
      @Nullable String from,
      @Nullable String to,
      @Nullable String orderedAt) {

    Erasure order() {
      if (id == null || !id.matches("[0-9a-f]{1,64}") || operator == null || orderedAt == null) {
        throw new MalformedException("it needs an id, an operator and ordered_at");
      }
      var _ = DeviceKey.of(operator, device == null ? operator : device);
      return new Erasure(
          id,
          operator,
          device,
          from == null ? Long.MIN_VALUE : Instant.parse(from).toEpochMilli(),
          to == null ? Long.MAX_VALUE : Instant.parse(to).toEpochMilli(),
          Instant.parse(orderedAt).toEpochMilli());
    }
  }

  public static ErasureList read(@Nullable Path file) throws IOException {
    List<Erasure> orders = new ArrayList<>();
    List<String> lines = file == null ? List.of() : Files.readAllLines(file);
    for (int i = 0; i < lines.size(); i++) {
      try {
        if (!lines.get(i).isBlank()) {
          orders.add(Json.read(lines.get(i).getBytes(UTF_8), Line.class).order());
        }
      } catch (UncheckedIOException | MalformedException | DateTimeException e) {
        throw new IOException(
            "line %d of %s is not an erasure as 'waypost erasures list' prints it"
                .formatted(i + 1, file),
            e);
      }
    }
    orders.sort(Comparator.comparing(Erasure::id));
    return new ErasureList(orders);
  }

  /// Equal for equal lists, and empty for an empty one.
  public String fingerprint() {
    return later.isEmpty() ? "" : UUID.nameUUIDFromBytes(Json.write(later)).toString();
  }

  /// The backup with these among its tables, and with every erasure open.
  public Backup addTo(Backup backup) {
    Map<String, JsonNode> all =
        new TreeMap<>(backup.tables().getOrDefault(ErasureOrders.ALL.name(), Map.of()));
    Map<String, JsonNode> open = new TreeMap<>();
    all.keySet().forEach(id -> open.put(id, Json.toTree(ErasureOrders.Stage.IN_BACKUP)));
    for (Erasure order : later) {
      if (all.putIfAbsent(order.id(), Json.toTree(order)) == null) {
        open.put(order.id(), Json.toTree(ErasureOrders.Stage.AFTER_BACKUP));
      }
    }
    return backup.withTable(ErasureOrders.ALL, all).withTable(ErasureOrders.OPEN, open);
  }
}
