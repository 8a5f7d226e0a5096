package dev.waypost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostException;
import dev.waypost.formats.zone.GeoJson;
import dev.waypost.formats.zone.ZoneReader.Entry;
import dev.waypost.formats.zone.ZoneReader.Naming;
import dev.waypost.formats.zone.ZoneSpelling;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Causes;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/// Packs the zones of a file into requests that are as large as allowed.
///
/// What a node makes of a state depends on the zone's other states, and on the other zones of its
/// name. So these travel together, and nothing is sent until all is read. Requests overlap and go
/// to the given nodes in turn, so that several are parsed while the catalog saves another.
final class ZoneUpload implements Closeable {
  /// Leaves room under the limit on a request.
  static final int REQUEST_BYTES = 30 << 20;

  private static final int IN_FLIGHT_FOR_A_NODE = 2;

  /// Every node takes in every zone, so more that parse would gain nothing.
  private static final int MOST_NODES = 3;

  /// What a node may need in order to match a zone with stored ones of its name.
  private static final int NAMESAKE_BYTES = 600;

  private static final String BY_NAME = "\"id_by_shape\"";

  private record Outcome(long edit, long changed, boolean inForce) {}

  private record Request(int zones, CompletableFuture<Outcome> outcome) {}

  private final HttpApi http;
  private List<HttpApi> parsers;
  private int requests;
  private final int requestBytes;
  private final Queue<Request> inFlight = new ArrayDeque<>();

  private final GroupedLines lines;

  /// The request that is being filled.
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  private int bodyZones;

  /// What a node may need for that request besides.
  private long matchingBytes;

  private final ZoneRoom room = new ZoneRoom();
  private long fileBytes;
  private long lastEdit;
  private long added;
  private long saved;

  /// The zones of requests that failed with no word on whether they took effect.
  private long inDoubt;

  private long changed;
  private boolean inForce = true;

  ZoneUpload(HttpApi http, int requestBytes) {
    this.requestBytes = requestBytes;
    this.http = http;
    parsers = List.of(http);
    lines = new GroupedLines(requestBytes);
  }

  void add(List<Entry> batch) throws IOException {
    List<byte[]> features = batch.parallelStream().map(ZoneUpload::toLine).toList();
    for (int i = 0; i < batch.size(); i++) {
      Zone zone = batch.get(i).zone();
      Naming naming = batch.get(i).naming();
      String id = ZoneSpelling.usual(naming == null ? zone.id() : naming.name());
      lines.add(
          Hashing.xxh3_64().hashStream().putString(zone.operator()).putString(id).getAsLong(),
          features.get(i));
      room.add(zone, features.get(i).length);
      fileBytes += features.get(i).length;
    }
    added += batch.size();
  }

  /// Sends all, and waits for it. A failure says how much was saved.
  void finish() throws IOException {
    List<HttpApi> nodes = http.throughEachNode().stream().limit(MOST_NODES).toList();
    // A node counts only its own edits under way against a quota.
    if (nodes.size() > 1 && fileBytes > requestBytes && room.surelyFits(http)) {
      parsers = nodes;
    }
    try {
      lines.forEachGroup(this::pack);
      send();
      awaitSent();
    } catch (CompletionException | WaypostException e) {
      inFlight.forEach(this::count);
      throw new IOException(Failures.describe(Causes.unwrap(e)) + "\n" + whatWasSaved(), e);
    }
  }

  private String whatWasSaved() {
    if (saved + inDoubt == 0) {
      return "Nothing was saved.";
    }
    return "%,d of %s were saved%s. Importing the file again adds the rest."
        .formatted(
            saved,
            Words.count(added, "zone"),
            inDoubt == 0 ? "" : ", and perhaps %,d more".formatted(inDoubt));
  }

  private void pack(List<byte[]> group) {
    long bytes = group.stream().mapToLong(line -> line.length).sum();
    boolean namesakes = group.size() > 1 && new String(group.getFirst(), UTF_8).contains(BY_NAME);
    long matching = namesakes ? (long) NAMESAKE_BYTES * group.size() : 0;
    if (body.size() + matchingBytes + bytes + matching > requestBytes) {
      send();
    }
    matchingBytes += matching;
    if (bytes <= requestBytes) {
      group.forEach(this::write);
      return;
    }
    // Each part builds on the last, which another node may have yet to get.
    parsers = List.of(http);
    BitSet needed = needed(group);
    for (int i = needed.nextSetBit(0); i >= 0; i = needed.nextSetBit(i + 1)) {
      byte[] line = group.get(i);
      if (body.size() + line.length > requestBytes) {
        send();
        awaitSent();
      }
      write(line);
    }
  }

  private void write(byte[] line) {
    body.writeBytes(line);
    bodyZones++;
  }

  /// Of lines that are too many for one request. A part would put in force for a while, or leave
  /// pending, what a later part overrides. So that is sent only as the past of a new zone.
  private BitSet needed(List<byte[]> group) {
    BitSet needed = new BitSet();
    Map<String, Instant> overriddenFrom = new HashMap<>();
    Map<String, Boolean> isNew = new HashMap<>();
    Instant now = Instant.now();
    for (int i = group.size() - 1; i >= 0; i--) {
      JsonNode feature = parse(new String(group.get(i), UTF_8));
      String id = feature.path("id").asText();
      String operator = feature.at("/properties/operator").asText();
      JsonNode text = feature.at("/properties/effective_at");
      Instant date = text.isTextual() ? Instant.parse(text.asText()) : Instant.MIN;
      if (date.isBefore(overriddenFrom.getOrDefault(id, Instant.MAX))) {
        overriddenFrom.put(id, date);
        needed.set(i);
      } else {
        needed.set(i, date.isBefore(now) && isNew.computeIfAbsent(id, _ -> isNew(operator, id)));
      }
    }
    return needed;
  }

  /// A key that may not read zones cannot tell.
  private boolean isNew(String operator, String id) {
    try {
      ZonesCommand.requireKnown(http, operator, id);
      return false;
    } catch (WaypostException e) {
      if (e.status() != 403 && e.status() != 404) {
        throw e;
      }
      return e.status() == 404;
    }
  }

  private void awaitSent() {
    while (!inFlight.isEmpty()) {
      awaitOldest();
    }
  }

  /// After [#finish], stops the wait for silent devices, for these zones' operators and no others.
  void reclassify() throws IOException {
    String path = "/v1/edits/" + lastEdit + "/reclassify";
    try {
      room.operators()
          .forEach(operator -> http.post(HttpApi.path(path, "operator", operator), "{}"));
    } catch (WaypostException e) {
      throw new IOException(
          e.getMessage() + "\nAll zones were saved, but not all devices were reclassified.", e);
    }
  }

  long changed() {
    return changed;
  }

  /// Whether every request was in force on every shard when it was answered.
  boolean inForce() {
    return inForce;
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  private void send() {
    if (body.size() == 0) {
      return;
    }
    while (inFlight.size() >= IN_FLIGHT_FOR_A_NODE * parsers.size()) {
      awaitOldest();
    }
    byte[] bytes = body.toByteArray();
    HttpApi node = parsers.get(requests++ % parsers.size());
    var outcome = CompletableFuture.supplyAsync(() -> post(node, bytes), Thread.ofVirtual()::start);
    inFlight.add(new Request(bodyZones, outcome));
    body.reset();
    bodyZones = 0;
    matchingBytes = 0;
  }

  private void awaitOldest() {
    Request oldest = inFlight.remove();
    count(oldest);
    Outcome outcome = oldest.outcome().join();
    lastEdit = Math.max(lastEdit, outcome.edit());
    changed += outcome.changed();
    inForce &= outcome.inForce();
  }

  /// Waits for a request to end, in whichever way.
  private void count(Request request) {
    try {
      request.outcome().join();
      saved += request.zones();
    } catch (CompletionException e) {
      WaypostException failure = WaypostException.from(e);
      boolean refused = !failure.isTransient() && failure.status() < 500;
      inDoubt += refused ? 0 : request.zones();
    }
  }

  private static Outcome post(HttpApi node, byte[] features) {
    HttpApi.Response answer = node.send("POST", "/v1/zones", "application/geo+json-seq", features);
    JsonNode result = parse(answer.body());
    return new Outcome(
        result.path("edit").asLong(), result.required("changed").asLong(), answer.status() == 200);
  }

  private static JsonNode parse(String json) {
    try {
      return Answers.parse(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] toLine(Entry entry) {
    var line = new ByteArrayOutputStream(1024);
    try (JsonGenerator json = GeoJson.generator(line)) {
      GeoJson.writeLine(entry, json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return line.toByteArray();
  }
}
