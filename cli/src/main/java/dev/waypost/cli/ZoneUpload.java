package dev.waypost.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.HttpApi;
import dev.waypost.formats.GeoJson;
import dev.waypost.geo.zone.Zone;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/// Packs zones into requests that are as large as allowed, and sends them while the next is filled.
///
/// Requests overlap, so that a node parses one while the catalog saves another. Two that name the
/// same zone never do, so its revisions keep their order.
final class ZoneUpload {
  /// Leaves room under the limit on a request.
  static final int REQUEST_BYTES = 30 << 20;

  private static final int MAX_IN_FLIGHT = 2;

  private record Name(String operator, String id) {}

  private record Outcome(long edit, long changed, boolean inForce) {}

  private record Request(int zones, Set<Name> names, CompletableFuture<Outcome> outcome) {}

  private final HttpApi http;
  private final int requestBytes;
  private final Queue<Request> inFlight = new ArrayDeque<>();

  // The request that is being filled.
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private Set<Name> names = new HashSet<>();
  private int zones;

  private final Set<String> operators = new HashSet<>();
  private long lastEdit;
  private long saved;
  private long changed;
  private boolean inForce = true;

  ZoneUpload(HttpApi http, int requestBytes) {
    this.requestBytes = requestBytes;
    this.http = http;
  }

  void add(List<Zone> batch) {
    List<byte[]> features = batch.parallelStream().map(ZoneUpload::toLine).toList();
    for (int i = 0; i < batch.size(); i++) {
      if (zones > 0 && body.size() + features.get(i).length > requestBytes) {
        send();
      }
      body.writeBytes(features.get(i));
      names.add(new Name(batch.get(i).operator(), batch.get(i).id()));
      operators.add(batch.get(i).operator());
      zones++;
    }
  }

  void finish() {
    send();
    awaitSent();
  }

  /// Waits for what has been sent, and tells how many zones that saved.
  long awaitSent() {
    while (!inFlight.isEmpty()) {
      awaitOldest();
    }
    return saved;
  }

  /// After [#finish], stops the wait for silent devices, for these zones' operators and no others.
  void reclassify() {
    for (String operator : operators) {
      http.post(HttpApi.path("/v1/edits/" + lastEdit + "/reclassify", "operator", operator), "{}");
    }
  }

  long changed() {
    return changed;
  }

  /// Whether every request was in force on every shard when it was answered.
  boolean inForce() {
    return inForce;
  }

  private void send() {
    while (inFlight.size() == MAX_IN_FLIGHT
        || inFlight.stream().anyMatch(earlier -> !Collections.disjoint(earlier.names(), names))) {
      awaitOldest();
    }
    byte[] bytes = body.toByteArray();
    inFlight.add(
        new Request(
            zones,
            names,
            CompletableFuture.supplyAsync(() -> post(bytes), Thread.ofVirtual()::start)));
    body.reset();
    names = new HashSet<>();
    zones = 0;
  }

  private void awaitOldest() {
    Request oldest = inFlight.remove();
    Outcome outcome = oldest.outcome().join();
    saved += oldest.zones();
    lastEdit = Math.max(lastEdit, outcome.edit());
    changed += outcome.changed();
    inForce &= outcome.inForce();
  }

  private Outcome post(byte[] features) {
    try {
      HttpApi.Response answer =
          http.send("POST", "/v1/zones", "application/geo+json-seq", features);
      JsonNode result = Answers.parse(answer.body());
      return new Outcome(
          result.path("edit").asLong(),
          result.required("changed").asLong(),
          answer.status() == 200);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] toLine(Zone zone) {
    var line = new ByteArrayOutputStream(1024);
    try (JsonGenerator json = GeoJson.generator(line)) {
      GeoJson.writeLine(zone, 0, json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return line.toByteArray();
  }
}
