package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.GET;

import com.fasterxml.jackson.core.JsonGenerator;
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
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/// `/v1/zones`: reading zones and their revisions.
public record ZonesApi(Edits edits) {
  public void addTo(Routes routes) {
    routes.add(GET, "/v1/zones", Scope.READ, this::export);
    routes.add(GET, "/v1/zones/:id", Scope.READ, this::get);
    routes.add(GET, "/v1/zones/:id/revisions", Scope.READ, this::revisions);
  }

  private void get(Call call) throws IOException {
    List<ZoneRevision> history = edits.history(call);
    int number = call.intParam("revision", 0, 1, Integer.MAX_VALUE);
    ZoneRevision found =
        history.reversed().stream()
            .filter(each -> number == 0 || each.number() == number)
            .findFirst()
            .orElseThrow(() -> Problem.notFound("that zone has no revision " + number));
    if (number == 0 && found.zone().deleted()) {
      throw Problem.notFound(
          "zone '%s' was deleted by revision %d".formatted(found.zone().id(), found.number()));
    }
    call.header("ETag", entityTag(found.number()));
    try (JsonGenerator json = GeoJson.generator(call.stream("application/geo+json"))) {
      GeoJson.write(found.zone(), found.number(), json);
    }
  }

  private void revisions(Call call) throws IOException {
    List<ZoneRevision> history = edits.history(call);
    try (JsonGenerator json = GeoJson.generator(call.stream("application/json"))) {
      json.writeStartObject();
      json.writeArrayFieldStart("revisions");
      for (ZoneRevision each : history) {
        json.writeStartObject();
        json.writeStringField("edit", Long.toString(each.version()));
        json.writeStringField("edited_at", Times.format(each.editTimeMillis()));
        GeoJson.writeMembers(each.zone(), each.number(), json);
        json.writeEndObject();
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
    int left = call.intParam("limit", Integer.MAX_VALUE, 1, Integer.MAX_VALUE);
    JsonGenerator json = GeoJson.generator(call.stream("application/x-ndjson"));
    for (String operator : operators) {
      Stream<ZoneRevision> zones =
          boxes.isEmpty() ? saved.export(operator) : inBoxes(saved, operator, boxes, left);
      for (Iterator<ZoneRevision> each = zones.iterator(); left > 0 && each.hasNext(); left--) {
        ZoneRevision revision = each.next();
        GeoJson.writeLine(revision.zone(), revision.number(), json);
      }
    }
    json.flush();
  }

  private static Stream<ZoneRevision> inBoxes(
      SavedZones saved, String operator, List<Bounds> boxes, int limit) {
    Set<String> seen = new HashSet<>();
    return boxes.stream()
        .flatMap(box -> saved.inBox(operator, box, limit))
        .filter(revision -> seen.add(revision.zone().id()));
  }

  static String entityTag(int revision) {
    return "\"" + revision + "\"";
  }
}
