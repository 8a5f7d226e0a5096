package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.catalog.CatalogRecords;
import dev.waypost.catalog.EditOutcome;
import dev.waypost.catalog.SavedZones;
import dev.waypost.formats.GeoJson;
import dev.waypost.formats.Times;
import dev.waypost.formats.ZoneOptions;
import dev.waypost.formats.ZoneReader;
import dev.waypost.geo.Bounds;
import dev.waypost.geo.OperatorSettings;
import dev.waypost.geo.Zone;
import dev.waypost.geo.ZoneRevision;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Problem;
import dev.waypost.server.http.Routes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// `/v1/zones`: editing zones, and reading them and their revisions back.
public record ZonesApi(Edits edits) {
  private static final int MAX_WARNINGS = 1_000;
  private static final Pattern ENTITY_TAG = Pattern.compile("(?:W/)?\"?([0-9]{1,9})\"?");

  /// @param revision the zone's, after an edit of one zone
  record Saved(
      String edit, int changed, int unchanged, @Nullable Integer revision, List<String> warnings) {}

  private record Upload(List<Zone> zones, List<String> warnings) {}

  public void addTo(Routes routes) {
    routes.add(POST, "/v1/zones", Scope.MANAGE, this::saveMany);
    routes.add(GET, "/v1/zones", Scope.READ, this::export);
    routes.add(PUT, "/v1/zones/:id", Scope.MANAGE, this::saveOne);
    routes.add(DELETE, "/v1/zones/:id", Scope.MANAGE, this::delete);
    routes.add(GET, "/v1/zones/:id", Scope.READ, this::get);
    routes.add(GET, "/v1/zones/:id/revisions", Scope.READ, this::revisions);
  }

  private void saveMany(Call call) {
    Upload upload =
        read(
            call,
            call.caller().operator() == null
                ? ZoneOptions.withDefaultOperator(call.operator())
                : ZoneOptions.forOperator(call.operator()));
    answer(call, edits.catalog().edit(upload.zones(), null), null, upload.warnings());
  }

  private void saveOne(Call call) {
    boolean mayName = call.operatorOrAll() == null;
    ZoneOptions options =
        mayName
            ? ZoneOptions.withDefaultOperator(call.operator())
            : ZoneOptions.forOperator(call.operator());
    Upload upload = read(call, options.withId(call.pathParam("id")));
    if (upload.zones().size() != 1) {
      throw Problem.badRequest(
          "PUT takes one zone, not %d; POST /v1/zones takes many".formatted(upload.zones().size()));
    }
    editOne(call, upload.zones().getFirst(), upload.warnings());
  }

  /// Deleting what is already deleted succeeds, so that a retry does.
  private void delete(Call call) {
    String id = call.pathParam("id");
    history(call);
    Zone deletion = Zone.deletion(call.operator(), id);
    Long effectiveAt = Params.millis(call, "effective_at");
    editOne(
        call, effectiveAt == null ? deletion : deletion.withEffectiveAt(effectiveAt), List.of());
  }

  private void editOne(Call call, Zone zone, List<String> warnings) {
    Integer expected = expectedRevision(call);
    EditOutcome outcome = edits.catalog().edit(List.of(zone), expected);
    if (outcome.status() == EditOutcome.Status.PRECONDITION_FAILED) {
      int current = outcome.currentRevision();
      String state =
          Objects.equals(expected, CatalogRecords.ABSENT)
              ? "already exists"
              : current == 0 ? "does not exist" : "is at revision " + current;
      throw new Problem(412, "zone '" + zone.id() + "' " + state).with("revision", current);
    }
    Integer revision =
        edits
            .catalog()
            .store()
            .at(outcome.version())
            .get(zone.operator(), zone.id())
            .map(ZoneRevision::number)
            .orElse(null);
    if (revision != null) {
      call.header("ETag", entityTag(revision));
    }
    answer(call, outcome, revision, warnings);
  }

  private void answer(
      Call call, EditOutcome outcome, @Nullable Integer revision, List<String> warnings) {
    if (!outcome.applied()) {
      throw Problem.unavailable("the edit was interrupted and changed nothing; send it again");
    }
    String edit = Long.toString(outcome.version());
    call.json(
        edits.inForce(outcome.version()) ? 200 : 202,
        new Saved(edit, outcome.changed(), outcome.unchanged(), revision, warnings));
  }

  private void get(Call call) throws IOException {
    List<ZoneRevision> history = history(call);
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
    List<ZoneRevision> history = history(call);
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

  /// Returns the revisions of the zone in the path, oldest first, or throws a 404.
  List<ZoneRevision> history(Call call) {
    String id = call.pathParam("id");
    List<ZoneRevision> history = edits.saved().revisions(call.operator(), id);
    if (history.isEmpty()) {
      throw Problem.notFound("operator '%s' has no zone '%s'".formatted(call.operator(), id));
    }
    return history;
  }

  private static Upload read(Call call, ZoneOptions options) {
    return call.parse(
            () -> {
              byte[] body = call.body();
              if (body.length == 0) {
                throw Problem.badRequest("the body is empty");
              }
              List<String> warnings = new ArrayList<>();
              try {
                List<Zone> zones =
                    ZoneReader.readAll(new ByteArrayInputStream(body), options, warnings::add);
                if (warnings.size() > MAX_WARNINGS) {
                  String rest = "and " + (warnings.size() - MAX_WARNINGS) + " more warnings";
                  warnings.subList(MAX_WARNINGS, warnings.size()).clear();
                  warnings.add(rest);
                }
                return new Upload(zones, warnings);
              } catch (IOException e) {
                throw Problem.badRequest("the body cannot be read: " + e.getMessage());
              }
            })
        .join();
  }

  private static @Nullable Integer expectedRevision(Call call) {
    String match = call.request().getHeader("If-Match");
    if (match == null) {
      return "*".equals(call.request().getHeader("If-None-Match")) ? CatalogRecords.ABSENT : null;
    }
    if (match.equals("*")) {
      return CatalogRecords.ANY;
    }
    Matcher tag = ENTITY_TAG.matcher(match);
    if (!tag.matches()) {
      throw Problem.badRequest("If-Match takes one revision, such as \"3\", or *");
    }
    return Integer.valueOf(tag.group(1));
  }

  private static String entityTag(int revision) {
    return "\"" + revision + "\"";
  }
}
