package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.GET;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.catalog.Editor;
import dev.waypost.catalog.SavedZone;
import dev.waypost.catalog.SavedZones;
import dev.waypost.cluster.limit.Readers;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.formats.zone.GeoJson;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// `/v1/zones`: reading zones and their revisions.
public record ZonesApi(CatalogAccess edits, Readers readers, Path stagingFolder) {
  /// A vertex takes 4 bytes when stored, and about a hundred on its way to JSON.
  private static final int BYTES_PER_STORED_BYTE = 25;

  private static final String LINES = "application/x-ndjson";
  private static final String GEO_JSON = "application/geo+json";
  private static final int NANOS_PER_ZONE = 1_000;
  private static final int PAID_NANOS = 300_000;

  /// One answer, which takes memory for the zone in hand and waits for its turns.
  private final class Answer implements AutoCloseable {
    final JsonGenerator json;
    private final Readers.Reader reader;
    private long unpaidNanos;

    Answer(Call call, String contentType) throws IOException {
      reader = readers.open(call.operatorOrAll(), 0);
      // Lines that are cut off at the end of one look whole, unlike a JSON object.
      var out =
          contentType.equals(LINES)
              ? call.export(contentType, stagingFolder)
              : call.stream(contentType);
      json = GeoJson.generator(reader.paced(out));
    }

    void write(SavedZone zone) throws IOException {
      json.writeStartObject();
      List<ZoneRevision> schedule = zone.schedule();
      writeMembers(schedule.getFirst());
      if (schedule.size() > 1) {
        json.writeArrayFieldStart("pending");
        for (ZoneRevision each : schedule.subList(1, schedule.size())) {
          json.writeStartObject();
          writeMembers(each);
          json.writeEndObject();
        }
        json.writeEndArray();
      }
      json.writeEndObject();
    }

    void writeWithEdit(ZoneRevision revision, boolean brief) throws IOException {
      json.writeStartObject();
      json.writeStringField("edit", Long.toString(revision.version()));
      json.writeStringField("edited_at", TimeReader.format(revision.editTimeMillis()));
      Editor editor = edits.catalog().editor(revision.version()).orElse(null);
      if (editor != null) {
        json.writeObjectFieldStart("edited_by");
        json.writeStringField("id", editor.id());
        if (!editor.label().isEmpty()) {
          json.writeStringField("label", editor.label());
        }
        json.writeEndObject();
      }
      if (brief) {
        json.writeNumberField("revision", revision.number());
        json.writeBooleanField("deletes", revision.zone().deleted());
        Long effectiveAt = revision.zone().effectiveAtMillis();
        if (effectiveAt != null) {
          json.writeStringField("effective_at", TimeReader.format(effectiveAt));
        }
      } else {
        GeoJson.markPlainData(revision.zone(), json);
        writeMembers(revision);
      }
      json.writeEndObject();
      pace(revision);
    }

    /// Pays for reading a revision, which may not have been written.
    void pace(ZoneRevision revision) {
      Zone zone = revision.zone();
      unpaidNanos += NANOS_PER_ZONE + shapeBytes(zone) / 4 + zone.propertiesJson().length();
      if (unpaidNanos >= PAID_NANOS) {
        reader.pay(unpaidNanos);
        unpaidNanos = 0;
      }
    }

    private static long shapeBytes(Zone zone) {
      return zone.shape() == null ? 0 : zone.shape().bytes().length;
    }

    private void writeMembers(ZoneRevision revision) throws IOException {
      Zone zone = revision.zone();
      reader.hold(BYTES_PER_STORED_BYTE * shapeBytes(zone) + 4L * zone.propertiesJson().length());
      GeoJson.writeMembers(zone, revision.number(), json);
    }

    /// Leaves the answer as it is, so that one which failed does not look whole.
    @Override
    public void close() {
      reader.close();
    }
  }

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/zones", Scope.READ, this::export);
    routes.add(GET, "/v1/zones/:id", Scope.READ, this::get);
    routes.add(GET, "/v1/zones/:id/revisions", Scope.READ, this::revisions);
  }

  private void get(Call call) throws IOException {
    SavedZones saved = edits.catalog().checked();
    List<ZoneRevision> history = edits.history(call, saved);
    int number = call.intParam("revision", 0, 1, Integer.MAX_VALUE);
    List<ZoneRevision> upTo = ZoneRevision.upTo(history, number);
    if (number > 0 && (upTo.isEmpty() || upTo.getLast().number() != number)) {
      throw Problem.notFound("that zone has no revision " + number);
    }
    String id = call.pathParam("id");
    SavedZone zone =
        number > 0
            ? new SavedZone(upTo.getLast(), List.of(), number)
            : saved
                .get(call.operator(), id)
                .orElseThrow(
                    () ->
                        Problem.notFound(
                            "zone '%s' was deleted by revision %d"
                                .formatted(id, history.getLast().number())));
    call.header("ETag", entityTag(zone.latest()));
    try (var answer = new Answer(call, GEO_JSON)) {
      answer.write(zone);
      answer.json.flush();
    }
  }

  private void revisions(Call call) throws IOException {
    List<ZoneRevision> history = edits.history(call);
    boolean brief = call.flag("brief");
    try (var answer = new Answer(call, "application/json")) {
      JsonGenerator json = answer.json;
      json.writeStartObject();
      json.writeArrayFieldStart("revisions");
      for (ZoneRevision each : history) {
        answer.writeWithEdit(each, brief);
      }
      json.writeEndArray();
      json.writeEndObject();
      json.flush();
    }
  }

  private void export(Call call) throws IOException {
    List<Bounds> boxes = Params.boxes(call);
    Bounds point = Params.point(call, "contains");
    // The zones of a box lie all over the journal, which is too much to check for each view of a
    // map.
    SavedZones saved = boxes.isEmpty() && point == null ? edits.catalog().checked() : edits.saved();
    String named = call.operatorOrAll();
    List<String> operators =
        named != null
            ? List.of(named)
            : saved.operators().stream().map(OperatorSettings::name).toList();
    boolean history = call.flag("history");
    String search = call.param("search");
    if (Stream.of(history, !boxes.isEmpty(), point != null, search != null)
            .filter(given -> given)
            .count()
        > 1) {
      throw Problem.badRequest("give only one of history, bbox, contains and search");
    }
    int left = call.intParam("limit", Integer.MAX_VALUE, 1, Integer.MAX_VALUE);
    Predicate<Zone> wanted =
        point != null
            ? zone -> contains(zone, point)
            : search != null ? new ZoneSearch(search)::matches : null;
    boolean collection = wantsCollection(call);
    try (var answer = new Answer(call, collection ? GEO_JSON : LINES)) {
      JsonGenerator json = answer.json;
      if (collection) {
        json.writeStartObject();
        json.writeStringField("type", "FeatureCollection");
        json.writeArrayFieldStart("features");
      }
      for (String operator : operators) {
        if (history) {
          for (var each = edits.histories(operator, saved).iterator();
              left > 0 && each.hasNext();
              left--) {
            for (ZoneRevision revision : each.next()) {
              answer.writeWithEdit(revision, false);
              json.writeRaw('\n');
            }
          }
          continue;
        }
        Stream<SavedZone> zones =
            point != null
                ? saved.inForceAround(operator, point)
                : boxes.isEmpty() ? saved.export(operator) : saved.inBoxes(operator, boxes, left);
        if (wanted != null) {
          zones =
              zones
                  .takeWhile(_ -> call.isOpen())
                  .peek(zone -> answer.pace(zone.shown()))
                  .filter(zone -> wanted.test(zone.shown().zone()));
        }
        for (var each = zones.iterator(); left > 0 && each.hasNext(); left--) {
          answer.write(each.next());
          json.writeRaw('\n');
        }
      }
      if (collection) {
        json.writeEndArray();
        json.writeEndObject();
      }
      json.flush();
    }
  }

  private static boolean contains(Zone zone, Bounds point) {
    return zone.shape() != null && zone.shape().contains(point.westE7(), point.southE7());
  }

  private static boolean wantsCollection(Call call) {
    return switch (call.param("format")) {
      case "geojson" -> true;
      case "ndjson" -> false;
      case null -> false;
      default -> throw Problem.badRequest("format must be ndjson or geojson");
    };
  }

  static String entityTag(int revision) {
    return "\"" + revision + "\"";
  }
}
