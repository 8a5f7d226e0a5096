package dev.waypost.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.client.HttpApi;
import dev.waypost.formats.GeoJson;
import dev.waypost.geo.Zone;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Packs zones into requests that are as large as allowed, and sends them in order. One request is
/// on its way while the next is filled.
final class ZoneUpload {
  private static final int REQUEST_BYTES = 30 << 20;

  private record Totals(long saved, long changed, boolean inForce) {}

  private final HttpApi http;
  private final ByteArrayOutputStream request = new ByteArrayOutputStream();
  private int zonesInRequest;
  private CompletableFuture<Totals> sent =
      CompletableFuture.completedFuture(new Totals(0, 0, true));

  ZoneUpload(HttpApi http) {
    this.http = http;
  }

  void add(List<Zone> zones) {
    for (byte[] feature : zones.parallelStream().map(ZoneUpload::toLine).toList()) {
      if (request.size() + feature.length > REQUEST_BYTES) {
        send();
      }
      request.writeBytes(feature);
      zonesInRequest++;
    }
  }

  void finish() {
    send();
    sent.join();
  }

  /// Drops what has not been sent, and tells how many zones were saved.
  long abandon() {
    return sent.join().saved();
  }

  long changed() {
    return sent.join().changed();
  }

  /// Shards learn of edits in order, so the last request speaks for all.
  boolean inForce() {
    return sent.join().inForce();
  }

  private void send() {
    Totals before = sent.join();
    byte[] body = request.toByteArray();
    int zones = zonesInRequest;
    request.reset();
    zonesInRequest = 0;
    if (zones > 0) {
      sent =
          CompletableFuture.supplyAsync(() -> post(body, zones, before), Thread.ofVirtual()::start);
    }
  }

  private Totals post(byte[] body, int zones, Totals before) {
    try {
      HttpApi.Response answer = http.send("POST", "/v1/zones", "application/geo+json-seq", body);
      long changed = Answers.parse(answer.body()).required("changed").asLong();
      return new Totals(before.saved() + zones, before.changed() + changed, answer.status() == 200);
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
