package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;

import dev.waypost.catalog.EditOutcome;
import dev.waypost.catalog.Precondition;
import dev.waypost.catalog.SavedZone;
import dev.waypost.catalog.SavedZones;
import dev.waypost.catalog.StagedZones;
import dev.waypost.cluster.catalog.RefusedEditException;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.limit.LimitException;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.model.Provision;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.ingest.SlowEdits;
import dev.waypost.server.problem.Problem;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// `/v1/zones`: saving and deleting zones.
public record ZoneEditsApi(
    CatalogAccess edits, ZoneUploads uploads, Control control, SlowEdits delays) {

  private static final Pattern ENTITY_TAG = Pattern.compile("(?:W/)?\"?([0-9]{1,9})\"?");

  /// The reason for a 404. That for a 412 is one more than the zone's revision.
  private static final int NO_SUCH_ZONE = 0;

  /// The reason for a 403, less the quota's place in [ZoneQuotas#ALL].
  private static final int OVER_QUOTA = Integer.MAX_VALUE;

  private interface Edit {
    /// @param counted false if a copy has been made, so that this one only fetches the outcome
    void make(Call call, boolean counted);
  }

  /// @param revision the zone's, after an edit of one zone
  record Saved(
      String edit, int changed, int unchanged, @Nullable Integer revision, List<String> warnings) {}

  public void addTo(Routes routes) {
    routes.add(POST, "/v1/zones", Scope.MANAGE, explainingRefusals(this::saveMany));
    routes.add(PUT, "/v1/zones/:id", Scope.MANAGE, explainingRefusals(this::saveOne));
    routes.add(DELETE, "/v1/zones/:id", Scope.MANAGE, explainingRefusals(this::delete));
    routes.add(
        DELETE,
        "/v1/zones/:id/pending",
        Scope.MANAGE,
        explainingRefusals((call, _) -> cancelPending(call)));
  }

  private Routes.Endpoint explainingRefusals(Edit edit) {
    return call -> {
      try {
        delays.run(call.operator(), call.request().bytesRead(), () -> withinQuotas(call, edit));
      } catch (RefusedEditException e) {
        throw explained(call, e.reason());
      }
    };
  }

  private void withinQuotas(Call call, Edit edit) {
    try {
      edit.make(call, true);
    } catch (LimitException over) {
      int quota = ZoneQuotas.placeOf(over.limit());
      if (quota < 0 || !call.mayHaveCopies()) {
        throw over;
      }
      try {
        edits.catalog().refuse(call.id(), OVER_QUOTA - quota);
      } catch (RefusedEditException logged) {
        throw logged.reason() == OVER_QUOTA - quota ? over : logged;
      }
      edit.make(call, false);
    }
  }

  private static RuntimeException explained(Call call, int reason) {
    if (reason > OVER_QUOTA - ZoneQuotas.ALL.size()) {
      String limit = ZoneQuotas.ALL.get(OVER_QUOTA - reason).limit().key();
      return new LimitException(
          limit,
          "an earlier try of this edit was refused at the limit '%s'; to make it now, give it a new Idempotency-Key"
              .formatted(limit),
          false);
    }
    return reason == NO_SUCH_ZONE ? CatalogAccess.noSuchZone(call) : mismatch(call, reason - 1);
  }

  private void saveMany(Call call, boolean counted) {
    try (ZoneUploads.Upload upload = uploads.read(call, options(call), counted)) {
      boolean isNamed = Level.rules(control.view()).has(Provision.LOCKS_KEEP_THEIR_TIME);
      EditOutcome outcome = save(call, upload.zones, null, counted);
      if (outcome.status() == EditOutcome.Status.LOCKED) {
        throw lockRefusal(call, isNamed ? upload.zones.state(outcome.currentRevision()) : null);
      }
      answer(call, outcome, null, upload.warnings);
    }
  }

  private void saveOne(Call call, boolean counted) {
    try (ZoneUploads.Upload upload =
        uploads.read(call, options(call).withId(call.pathParam("id")), counted)) {
      if (upload.features != 1 || upload.first == null) {
        throw Problem.badRequest(
            "PUT takes one zone, not %d; POST /v1/zones takes many".formatted(upload.features));
      }
      editOne(call, upload.first, upload.zones, upload.warnings, counted);
    }
  }

  /// @param refused the zone for which the edit was refused, or null if its outcome does not say
  private static Problem lockRefusal(Call call, @Nullable Zone refused) {
    String zone = refused == null ? "one of these zones" : "zone '" + refused.id() + "'";
    if (refused != null && call.caller().operator() == null) {
      return new Problem(
          409,
          "%s of operator '%s' has a pending revision or end that may be the operator's own, and would undo the lock; cancel it first with DELETE /v1/zones/{id}/pending"
              .formatted(zone, refused.operator()));
    }
    return Problem.forbidden(
        "%s is, was or would be locked, and only the admin key may lock a zone or change its locked time; if locked is your own property, give --property locked="
            .formatted(zone));
  }

  private static ZoneOptions options(Call call) {
    return call.operatorOrAll() == null
        ? ZoneOptions.withDefaultOperator(call.operator())
        : ZoneOptions.forOperator(call.operator());
  }

  /// Deleting what is already deleted succeeds, so that a retry does.
  private void delete(Call call, boolean counted) {
    // A zone that this node knows is known, and only one that it lacks needs the group's word.
    if (edits
        .revisions(call.operator(), call.pathParam("id"), edits.catalog().checkedHere())
        .isEmpty()) {
      var _ = requireKnown(call, edits.catalog().checked());
    }
    Zone deletion = Zone.deletion(call.operator(), call.pathParam("id"));
    Long effectiveAt = Params.millis(call, "effective_at");
    deletion = effectiveAt == null ? deletion : deletion.withEffectiveAt(effectiveAt);
    StagedZones staged = edits.catalog().stage().addAll(List.of(deletion));
    editOne(call, deletion, staged, List.of(), counted);
  }

  /// Saves the revision in force once more, which overrides all that are pending.
  private void cancelPending(Call call) {
    SavedZones saved = edits.catalog().checkedAtAgreedTime();
    List<ZoneRevision> history = requireKnown(call, saved);
    SavedZone found = saved.get(call.operator(), call.pathParam("id")).orElse(null);
    Long from = found == null ? null : found.shown().zone().effectiveAtMillis();
    boolean inForce = found != null && (from == null || from <= saved.timeMillis());
    Zone zone =
        found != null && inForce
            ? found.shown().zone()
            : Zone.deletion(call.operator(), call.pathParam("id"));
    requireMatch(call, saved, zone, expectedRevision(call));
    boolean anyPending = found != null && (!inForce || !found.pending().isEmpty());
    StagedZones staged = edits.catalog().stage().addAll(anyPending ? List.of(zone) : List.of());
    edits.disks().takeFromReserve(staged.bytes());
    finish(
        call,
        zone,
        edits.catalog().edit(call.asker(), staged, history.getLast().number(), EditRules.VERBATIM),
        List.of());
  }

  private void editOne(
      Call call, Zone zone, StagedZones staged, List<String> warnings, boolean counted) {
    Integer expected = expectedRevision(call);
    if (expected != null && edits.catalog().store().saved().mismatch(zone, expected).isPresent()) {
      // So that an edit which must fail takes no disk.
      requireMatch(call, edits.saved(), zone, expected);
    }
    finish(call, zone, save(call, staged, expected, counted), warnings);
  }

  private EditOutcome save(
      Call call, StagedZones staged, @Nullable Integer expected, boolean counted) {
    edits.takeRoomFor(staged);
    Supplier<EditOutcome> edit =
        () -> edits.catalog().edit(call.asker(), staged, expected, EditRules.SCHEDULE);
    return counted ? uploads.quotas.withRoom(staged, edit) : edit.get();
  }

  private List<ZoneRevision> requireKnown(Call call, SavedZones saved) {
    List<ZoneRevision> history = edits.revisions(call.operator(), call.pathParam("id"), saved);
    if (history.isEmpty()) {
      refuse(call, NO_SUCH_ZONE);
    }
    return history;
  }

  private void requireMatch(Call call, SavedZones saved, Zone zone, @Nullable Integer expected) {
    OptionalInt current = expected == null ? OptionalInt.empty() : saved.mismatch(zone, expected);
    if (current.isPresent()) {
      refuse(call, current.getAsInt() + 1);
    }
  }

  /// Returns only if a copy of the request has been carried out. It then gets that copy's outcome.
  private void refuse(Call call, int reason) {
    if (!call.mayHaveCopies()) {
      throw new RefusedEditException(reason);
    }
    edits.catalog().refuse(call.id(), reason);
  }

  private static Problem mismatch(Call call, int current) {
    String state =
        Objects.equals(expectedRevision(call), Precondition.ABSENT)
            ? "already exists"
            : current == 0 ? "does not exist" : "is at revision " + current;
    return new Problem(412, "zone '" + call.pathParam("id") + "' " + state)
        .with("revision", current);
  }

  private void finish(Call call, Zone zone, EditOutcome outcome, List<String> warnings) {
    if (outcome.status() == EditOutcome.Status.LOCKED) {
      throw lockRefusal(call, zone);
    }
    if (outcome.status() == EditOutcome.Status.PRECONDITION_FAILED) {
      throw mismatch(call, outcome.currentRevision());
    }
    SavedZone saved =
        edits.catalog().store().at(outcome.version()).get(zone.operator(), zone.id()).orElse(null);
    if (saved != null) {
      call.header("ETag", ZonesApi.entityTag(saved.latest()));
    }
    answer(call, outcome, saved == null ? null : numberOf(zone, saved), warnings);
  }

  /// The revision that says what was sent, which may be a pending one.
  private static int numberOf(Zone sent, SavedZone saved) {
    return saved.pending().stream()
        .filter(
            pending -> Objects.equals(pending.zone().effectiveAtMillis(), sent.effectiveAtMillis()))
        .findFirst()
        .orElse(saved.shown())
        .number();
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

  private static @Nullable Integer expectedRevision(Call call) {
    String match = call.request().getHeader("If-Match");
    if (match == null) {
      return "*".equals(call.request().getHeader("If-None-Match")) ? Precondition.ABSENT : null;
    }
    if (match.equals("*")) {
      return Precondition.ANY;
    }
    Matcher tag = ENTITY_TAG.matcher(match);
    if (!tag.matches()) {
      throw Problem.badRequest("If-Match takes one revision, such as \"3\", or *");
    }
    return Integer.valueOf(tag.group(1));
  }
}
