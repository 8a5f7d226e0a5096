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
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Holds alerts and visits against the opening hours of their revisions. It may block, if this node
/// has yet to learn of one. Safe for any thread.
public final class ZoneHours {
  private static final int CACHED_CHARS = 2 << 20;
  private static final String NO_HOURS = "";

  private static final long UNHEARD_MILLIS = Duration.ofMinutes(5).toMillis();
  private static final long YEAR_MILLIS = Duration.ofDays(366).toMillis();

  /// Time in a zone with no hours is neither.
  public record Dwell(long inHoursMillis, long outOfHoursMillis) {}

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
      if (hours != null && (flag & Alert.OUT_OF_HOURS) == 0) {
        flag = hours.isOpenAt(alert.timeMillis()) ? Alert.IN_HOURS : Alert.OUT_OF_HOURS;
        flag |= mayHaveLeftInOtherHours(alert, hours) ? Alert.DOUBTFUL_HOURS : 0;
      }
    }
    return alert.with(flag);
  }

  private static boolean mayHaveLeftInOtherHours(Alert alert, OpeningHours hours) {
    if (alert.type() != Alert.Type.EXIT || alert.has(Alert.ZONE_EDIT | Alert.RETIRED)) {
      return false;
    }
    // Every kind of time that there is comes within a year, and a wild clock's gap could be ages.
    long unheard = Math.min(alert.timeMillis() - alert.lastInsideAtMillis(), YEAR_MILLIS);
    if (unheard <= UNHEARD_MILLIS) {
      return false;
    }
    long open = hours.openMillis(alert.timeMillis() - unheard, alert.timeMillis());
    return (hours.isOpenAt(alert.timeMillis()) ? unheard - open : open) > UNHEARD_MILLIS;
  }

  public HourMarks marksOf(byte[] groups) {
    return HourMarks.of(groups, this::mark);
  }

  /// Null if the zone had no hours during the visit.
  public @Nullable Dwell dwellOf(String operator, Visit visit) {
    Dwell sum = null;
    for (VisitPart part : partsOf(operator, visit)) {
      OpeningHours hours = parse(of(operator, visit, part.revision()));
      if (hours != null) {
        long open = hours.openMillis(part.fromMillis(), part.toMillis());
        long closed = part.toMillis() - part.fromMillis() - open;
        sum =
            sum == null
                ? new Dwell(open, closed)
                : new Dwell(sum.inHoursMillis + open, sum.outOfHoursMillis + closed);
      }
    }
    return sum;
  }

  /// See [VisitPart#lastRevisionOf].
  public int lastRevisionOf(String operator, Visit visit) {
    if ((visit.flags() & (Alert.ZONE_EDIT | Alert.RETIRED)) != 0) {
      var _ = of(operator, visit, visit.revision()); // It fetches what this node lacks.
    }
    return VisitPart.lastRevisionOf(operator, visit, revisions.get());
  }

  private List<VisitPart> partsOf(String operator, Visit visit) {
    Revisions all = revisions.get();
    int own = all.find(operator, visit.zone(), visit.revision());
    if (own == Revisions.NONE) {
      var _ = of(operator, visit, visit.revision()); // It fetches what this node lacks.
      all = revisions.get();
      own = all.find(operator, visit.zone(), visit.revision());
    }
    return VisitPart.of(visit, own, all);
  }

  private @Nullable String of(String operator, Visit visit, int revision) {
    String json = ofShape(operator, visit.zone(), revision);
    return json != null
        ? json
        : described.of(operator, visit.zone(), revision, visit.lastInsideAtMillis());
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
