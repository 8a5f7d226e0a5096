package dev.waypost.fleet.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Everything that a run's clients sent and got, regrouped by device.
///
/// Each promise is about one device at a time, so records are dealt into temporary files by device
/// and each file is then checked alone. Memory thus holds a few 256ths of a run. Thread-safe.
public final class Evidence implements Closeable {
  private static final int BUCKETS = 256;
  private static final int BUFFER_BYTES = 1 << 16;

  /// What a record is evidence of.
  public enum Role {
    /// The alert log, read once from its beginning.
    LOG,
    /// The same log, read again later.
    REREAD,
    /// Alerts that any reader or sink ever got, repeats included.
    SEEN,
    /// The log of another run on the same input.
    REFERENCE,
    /// Positions that were acknowledged.
    ACKNOWLEDGED,
    /// Positions that the cluster gives back.
    SAVED,
    /// A device that should be looked at even if nothing else names it.
    EXPECTED
  }

  private static final List<Role> ROLES = List.of(Role.values());

  private final Path folder;
  private final LongPredicate wanted;
  private final List<Bucket> buckets;
  private final Set<Role> given = ConcurrentHashMap.newKeySet();

  /// Keeps only the devices whose key's hash is `wanted`.
  public Evidence(LongPredicate wanted) throws IOException {
    this.wanted = wanted;
    folder = Files.createTempDirectory("waypost-evidence");
    buckets =
        IntStream.range(0, BUCKETS)
            .mapToObj(i -> new Bucket(folder.resolve(Integer.toString(i))))
            .toList();
  }

  /// Adds a page of the binary feed.
  public void addAlerts(Role role, byte[] groups) {
    given.add(role);
    for (AlertCursor group = AlertCursor.over(groups); group.next(); ) {
      add(role, false, groups, group.offset(), groups, group.offset(), group.length());
    }
  }

  /// Adds alerts as JSON, one a line. `source` names the input in a refusal.
  public void addAlertLines(Role role, InputStream in, String source) throws IOException {
    given.add(role);
    BufferedReader lines = new BufferedReader(new InputStreamReader(in, UTF_8), BUFFER_BYTES);
    long number = 1;
    for (String raw = lines.readLine(); raw != null; raw = lines.readLine(), number++) {
      String line = raw.replace("\uFEFF", "");
      try {
        if (!line.isBlank()) {
          Alert alert = AlertSighting.parse(line).alert();
          addAlertJson(role, alert.operator(), alert.device(), line.getBytes(UTF_8));
        }
      } catch (RuntimeException e) {
        throw new IOException(
            source + ", line " + number + ", is not an alert: " + e.getMessage(), e);
      }
    }
  }

  /// Adds one alert of a device. It is not read until it is checked.
  public void addAlertJson(Role role, String operator, String device, byte[] json) {
    given.add(role);
    add(role, true, DeviceKey.of(operator, device), 0, json, 0, json.length);
  }

  public void addPositions(Role role, byte[] rows) {
    given.add(role);
    for (PositionCursor row = PositionCursor.over(rows); row.next(); ) {
      add(role, false, rows, row.offset(), rows, row.offset(), row.length());
    }
  }

  /// Adds a file of positions. A malformed row is passed over, as a cluster would refuse it.
  public void addPositionFile(Role role, InputStream in, PositionOptions options)
      throws IOException {
    given.add(role);
    PositionWriter rows = new PositionWriter();
    try (PositionReader reader = PositionReader.open(in, options, _ -> {})) {
      while (reader.fill(rows, BUFFER_BYTES)) {
        addPositions(role, rows.toByteArray());
        rows.clear();
      }
    }
  }

  void expect(String operator, String device) {
    add(Role.EXPECTED, false, DeviceKey.of(operator, device), 0, new byte[0], 0, 0);
  }

  boolean has(Role role) {
    return given.contains(role);
  }

  /// Each device's records, in the order they were added.
  Stream<DeviceEvidence> dossiers() {
    return buckets.stream().flatMap(bucket -> bucket.dossiers().values().stream());
  }

  @Override
  public void close() throws IOException {
    for (Bucket bucket : buckets) {
      Files.deleteIfExists(bucket.file);
    }
    Files.delete(folder);
  }

  private void add(
      Role role, boolean json, byte[] key, int keyOffset, byte[] body, int offset, int length) {
    long hash = DeviceKey.hash(key, keyOffset);
    if (!wanted.test(hash)) {
      return;
    }
    // Slices take the hash's top or bottom bits, so buckets take the ones between.
    Bucket bucket = buckets.get((int) (hash >>> Integer.SIZE) & (BUCKETS - 1));
    synchronized (bucket) {
      bucket
          .buffer
          .blob(key, keyOffset, DeviceKey.length(key, keyOffset))
          .u8(role.ordinal())
          .bool(json)
          .blob(body, offset, length);
      if (bucket.buffer.size() >= BUFFER_BYTES) {
        bucket.spill();
      }
    }
  }

  private static final class Bucket {
    final Path file;
    final ByteWriter buffer = new ByteWriter();

    Bucket(Path file) {
      this.file = file;
    }

    void spill() {
      try {
        Files.write(
            file, buffer.toByteArray(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      buffer.clear();
    }

    synchronized Map<String, DeviceEvidence> dossiers() {
      spill();
      ByteReader in;
      try {
        in = new ByteReader(Files.readAllBytes(file));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      Map<String, DeviceEvidence> dossiers = new HashMap<>();
      while (in.hasMore()) {
        int keyOffset = in.skip(in.count());
        String operator = DeviceKey.operator(in.array(), keyOffset);
        String device = DeviceKey.device(in.array(), keyOffset);
        dossiers
            .computeIfAbsent(operator + '\n' + device, _ -> new DeviceEvidence(operator, device))
            .add(ROLES.get(in.u8()), in.bool(), in.blob());
      }
      return dossiers;
    }
  }
}
