package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;

import dev.waypost.catalog.CatalogRecords;
import dev.waypost.catalog.EditOutcome;
import dev.waypost.formats.ZoneOptions;
import dev.waypost.formats.ZoneReader;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Problem;
import dev.waypost.server.http.Routes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// `/v1/zones`: saving and deleting zones.
public record ZoneEditsApi(Edits edits) {
  private static final int MAX_WARNINGS = 1_000;
  private static final Pattern ENTITY_TAG = Pattern.compile("(?:W/)?\"?([0-9]{1,9})\"?");

  /// @param revision the zone's, after an edit of one zone
  record Saved(
      String edit, int changed, int unchanged, @Nullable Integer revision, List<String> warnings) {}

  private record Upload(List<Zone> zones, List<String> warnings) {}

  public void addTo(Routes routes) {
    routes.add(POST, "/v1/zones", Scope.MANAGE, this::saveMany);
    routes.add(PUT, "/v1/zones/:id", Scope.MANAGE, this::saveOne);
    routes.add(DELETE, "/v1/zones/:id", Scope.MANAGE, this::delete);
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
    edits.history(call);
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
      call.header("ETag", ZonesApi.entityTag(revision));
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
}
