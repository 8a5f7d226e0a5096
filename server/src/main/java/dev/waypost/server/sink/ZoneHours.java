package dev.waypost.server.sink;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.waypost.catalog.SavedZones;
import dev.waypost.cluster.Node;
import dev.waypost.formats.zone.OpeningHours;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.model.Alert;
import dev.waypost.model.HourMarks;
import dev.waypost.model.Notice;
import dev.waypost.store.Visit;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Holds alerts and visits against the opening hours of their own revisions. It may block, if this
/// node has yet to learn of one. Safe for any thread.
public final class ZoneHours {
  private static final int CACHED_CHARS = 2 << 20;
  private static final String NO_HOURS = "";

  private final Supplier<Revisions> revisions;
  private final Descriptions<String> described;
  private final LoadingCache<String, OpeningHours> parsed =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_CHARS)
          .<String, OpeningHours>weigher((json, _) -> json.length())
          .build(OpeningHours::ofStored);

  ZoneHours(Supplier<Revisions> revisions, ZoneHistories histories) {
    this.revisions = revisions;
    described =
        new Descriptions<>(
            histories,
            zone -> Objects.requireNonNullElse(zone.rules().terms().openingHours(), NO_HOURS));
  }

  public static ZoneHours in(Node node) {
    return new ZoneHours(() -> node.catalog().zones().revisions(), ZoneHistories.in(node));
  }

  /// For a catalog that no compaction replaces.
  public static ZoneHours in(ZoneCatalog catalog) {
    return new ZoneHours(
        catalog::revisions,
        (operator, zone, _) ->
            new SavedZones(catalog, catalog.version(), 0).revisions(operator, zone));
  }

  /// The alert with [Alert#IN_HOURS] or [Alert#OUT_OF_HOURS], if its zone has hours. A silence is
  /// out of hours if any of its zones is closed.
  public Alert mark(Alert alert) {
    List<Notice.OpenZone> zones =
        alert.notice() instanceof Notice.Silence silence
            ? silence.zones()
            : List.of(new Notice.OpenZone(alert.zone(), alert.revision()));
    boolean carriesZones = alert.trace() != null && !alert.trace().dropped().isEmpty();
    int flag = 0;
    for (Notice.OpenZone zone : zones) {
      String json = carriesZones ? null : ofShape(alert.operator(), zone.id(), zone.revision());
      OpeningHours hours =
          parse(json != null ? json : described.of(alert, zone.id(), zone.revision()));
      if (hours != null && flag != Alert.OUT_OF_HOURS) {
        flag = hours.isOpenAt(alert.timeMillis()) ? Alert.IN_HOURS : Alert.OUT_OF_HOURS;
      }
    }
    return alert.with(flag);
  }

  public HourMarks marksOf(byte[] groups) {
    return HourMarks.of(groups, this::mark);
  }

  /// How much of a visit's dwell was in hours, or null if its zone has none.
  public @Nullable Long openMillis(String operator, Visit visit) {
    String json = ofShape(operator, visit.zone(), visit.revision());
    OpeningHours hours =
        parse(
            json != null
                ? json
                : described.of(
                    operator, visit.zone(), visit.revision(), visit.lastInsideAtMillis()));
    return hours == null
        ? null
        : hours.openMillis(visit.enteredAtMillis(), visit.enteredAtMillis() + visit.dwellMillis());
  }

  /// The quick way, which decodes no zone. Null unless this node has that revision, as a shape.
  private @Nullable String ofShape(String operator, String zone, int number) {
    Revisions all = revisions.get();
    int revision = all.find(operator, zone, number);
    return revision == Revisions.NONE || all.deleted(revision)
        ? null
        : Objects.requireNonNullElse(all.openingHours(revision), NO_HOURS);
  }

  private @Nullable OpeningHours parse(@Nullable String json) {
    return json == null || json.equals(NO_HOURS) ? null : parsed.get(json);
  }
}
