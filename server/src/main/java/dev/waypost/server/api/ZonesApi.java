package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.GET;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.catalog.SavedZone;
import dev.waypost.catalog.SavedZones;
import dev.waypost.formats.GeoJson;
import dev.waypost.formats.Times;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Problem;
import dev.waypost.server.http.Routes;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/// `/v1/zones`: reading zones and their revisions.
public record ZonesApi(Edits edits) {
  public void addTo(Routes routes) {
    routes.add(GET, "/v1/zones", Scope.READ, this::export);
    routes.add(GET, "/v1/zones/:id", Scope.READ, this::get);
    routes.add(GET, "/v1/zones/:id/revisions", Scope.READ, this::revisions);
  }

  private void get(Call call) throws IOException {
    SavedZones saved = edits.saved();
    List<ZoneRevision> history = Edits.history(call, saved);
    int number = call.intParam("revision", 0, 1, Integer.MAX_VALUE);
    if (number > history.size()) {
      throw Problem.notFound("that zone has no revision " + number);
    }
    String id = call.pathParam("id");
    SavedZone zone =
        number > 0
            ? new SavedZone(history.get(number - 1), List.of(), number)
            : saved
                .get(call.operator(), id)
                .orElseThrow(
                    () ->
                        Problem.notFound(
                            "zone '%s' was deleted by revision %d".formatted(id, history.size())));
    call.header("ETag", entityTag(zone.latest()));
    try (JsonGenerator json = GeoJson.generator(call.stream("application/geo+json"))) {
      write(zone, json);
    }
  }

  private void revisions(Call call) throws IOException {
    List<ZoneRevision> history = edits.history(call);
    boolean brief = Params.flag(call, "brief");
    try (JsonGenerator json = GeoJson.generator(call.stream("application/json"))) {
      json.writeStartObject();
      json.writeArrayFieldStart("revisions");
      for (ZoneRevision each : history) {
        writeWithEdit(each, brief, json);
      }
      json.writeEndArray();
      json.writeEndObject();
    }
  }

  private void export(Call call) throws IOException {
    SavedZones saved = edits.saved();
    String named = call.operatorOrAll();
    List<String> operators =
        named != null
            ? List.of(named)
            : saved.operators().stream().map(OperatorSettings::name).toList();
    List<Bounds> boxes = Params.boxes(call);
    boolean history = Params.flag(call, "history");
    String search = call.param("search");
    if ((history ? 1 : 0) + (boxes.isEmpty() ? 0 : 1) + (search == null ? 0 : 1) > 1) {
      throw Problem.badRequest("give only one of history, bbox and search");
    }
    int left = call.intParam("limit", Integer.MAX_VALUE, 1, Integer.MAX_VALUE);
    JsonGenerator json = GeoJson.generator(call.stream("application/x-ndjson"));
    for (String operator : operators) {
      if (history) {
        for (var each = saved.histories(operator).iterator(); left > 0 && each.hasNext(); left--) {
          for (ZoneRevision revision : each.next()) {
            writeWithEdit(revision, false, json);
            json.writeRaw('\n');
          }
        }
        continue;
      }
      Stream<SavedZone> zones =
          boxes.isEmpty() ? saved.export(operator) : saved.inBoxes(operator, boxes, left);
      if (search != null) {
        var wanted = new ZoneSearch(search);
        zones =
            zones.takeWhile(_ -> call.isOpen()).filter(zone -> wanted.matches(zone.shown().zone()));
      }
      for (var each = zones.iterator(); left > 0 && each.hasNext(); left--) {
        write(each.next(), json);
        json.writeRaw('\n');
      }
    }
    json.flush();
  }

  private static void write(SavedZone zone, JsonGenerator json) throws IOException {
    json.writeStartObject();
    GeoJson.writeMembers(zone.shown().zone(), zone.shown().number(), json);
    if (!zone.pending().isEmpty()) {
      json.writeArrayFieldStart("pending");
      for (ZoneRevision each : zone.pending()) {
        GeoJson.write(each.zone(), each.number(), json);
      }
      json.writeEndArray();
    }
    json.writeEndObject();
  }

  private static void writeWithEdit(ZoneRevision revision, boolean brief, JsonGenerator json)
      throws IOException {
    json.writeStartObject();
    json.writeStringField("edit", Long.toString(revision.version()));
    json.writeStringField("edited_at", Times.format(revision.editTimeMillis()));
    if (brief) {
      json.writeNumberField("revision", revision.number());
      json.writeBooleanField("deletes", revision.zone().deleted());
      Long effectiveAt = revision.zone().effectiveAtMillis();
      if (effectiveAt != null) {
        json.writeStringField("effective_at", Times.format(effectiveAt));
      }
    } else {
      GeoJson.writeMembers(revision.zone(), revision.number(), json);
    }
    json.writeEndObject();
  }

  static String entityTag(int revision) {
    return "\"" + revision + "\"";
  }
}
