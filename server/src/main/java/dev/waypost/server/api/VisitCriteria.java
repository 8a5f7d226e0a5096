package dev.waypost.server.api;

import static java.util.Objects.requireNonNullElse;

import dev.waypost.catalog.SavedZones;
import dev.waypost.cluster.catalog.Catalog;
import dev.waypost.cluster.query.Stay;
import dev.waypost.model.Alert;
import dev.waypost.server.http.Call;
import dev.waypost.server.sink.VisitPart;
import dev.waypost.server.sink.ZoneTags;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What `/v1/visits` picks by, beyond the [Selection] that shards apply.
final class VisitCriteria {
  private final NamedGroups groups;
  private final @Nullable ZoneTags zoneTags;
  private final TaggedZones tagged;
  private final Catalog catalog;
  private final List<String> tags;
  private final long nowMillis;
  private final long minDwellMillis;
  private final @Nullable Long exitedFromMillis;
  private final @Nullable Long exitedToMillis;

  VisitCriteria(Call call, CatalogAccess edits) {
    groups = NamedGroups.in(call, edits.control());
    tags = Params.ids(call, "tag");
    SavedZones saved = tags.isEmpty() ? null : edits.saved();
    zoneTags =
        saved == null ? null : new ZoneTags((owner, zone, _) -> saved.revisions(owner, zone));
    tagged = edits.tagged();
    catalog = edits.catalog();
    nowMillis = saved == null ? 0 : saved.timeMillis();
    minDwellMillis = 1000L * call.intParam("min_dwell_s", 0, 0, Integer.MAX_VALUE);
    Params.requireInOrder(call, "exited_from", "exited_to");
    Params.requireInOrder(call, "from", "exited_to");
    exitedFromMillis = Params.millis(call, "exited_from");
    exitedToMillis = Params.millis(call, "exited_to");
  }

  /// A stay that ends in a period overlaps it, so shards need look no further.
  Selection narrow(Selection selection) {
    boolean always =
        selection.fromMillis() == Long.MIN_VALUE && selection.toMillis() == Long.MAX_VALUE;
    return always ? selection.between(exitedFrom(), exitedTo()) : selection;
  }

  /// Lets shards pass over the zones of the selection's operator that never had a wanted tag.
  Selection amongTagged(Selection selection) {
    return tags.isEmpty() ? selection : selection.among(tagged.of(selection.operator(), tags));
  }

  /// The part of a narrowed selection in which a wanted stay can have ended.
  Selection fromFirstExit(Selection selection) {
    return selection.between(Math.max(selection.fromMillis(), exitedFrom()), selection.toMillis());
  }

  List<String> tags() {
    return tags;
  }

  boolean accepts(Stay stay) {
    return isLongEnough(stay) && partsOf(stay, Selection.of(stay.operator())).findAny().isPresent();
  }

  boolean isLongEnough(Stay stay) {
    return stay.dwellMillis() >= minDwellMillis;
  }

  /// The wanted parts of a stay, whatever their dwell. A visit that lacks the tags divides it.
  Stream<Stay> partsOf(Stay stay, Selection selection) {
    Stream<Stay> parts =
        zoneTags == null
            ? Stream.of(stay)
            : stay.runsOf(visit -> hasWantedTag(stay.operator(), visit, zoneTags), selection);
    return parts.filter(
        part -> hasWantedExit(part.last().exitedAtMillis()) && groups.admit(part.last().device()));
  }

  /// An open visit keeps an older revision for as long as its device is silent.
  private boolean hasWantedTag(String operator, Visit visit, ZoneTags known) {
    int revision =
        visit.exitedAtMillis() == null
            ? known.revisionAt(operator, visit.zone(), nowMillis, visit.revision())
            : (visit.flags() & Alert.ZONE_EDIT) == 0
                ? visit.revision()
                : VisitPart.lastRevisionOf(operator, visit, catalog.zones().revisions());
    return known.hasAny(tags, operator, visit.zone(), revision, visit.lastInsideAtMillis());
  }

  private boolean hasWantedExit(@Nullable Long millis) {
    return millis == null
        ? exitedFromMillis == null && exitedToMillis == null
        : millis >= exitedFrom() && millis < exitedTo();
  }

  private long exitedFrom() {
    return requireNonNullElse(exitedFromMillis, Long.MIN_VALUE);
  }

  private long exitedTo() {
    return requireNonNullElse(exitedToMillis, Long.MAX_VALUE);
  }
}
