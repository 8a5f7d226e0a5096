package dev.waypost.server.api;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsLast;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.waypost.cluster.query.Stay;
import dev.waypost.formats.text.CsvWriter;
import dev.waypost.formats.zone.KeptProperties;
import dev.waypost.model.HoursFilter;
import dev.waypost.server.http.Call;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.sink.ZoneDetails;
import dev.waypost.server.sink.ZoneHours;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/// Adds up closed stays by their operator and one key. For one thread.
final class VisitTotals {
  private static final String BY_PROPERTY = "property.";
  private static final int BYTES_PER_ROW = 400;
  private static final int CACHED_CHARS = 1 << 20;
  private static final ZoneHours.Dwell NO_HOURS = new ZoneHours.Dwell(0, 0);

  /// @param key null for the zones that lack the property
  record Row(
      String operator,
      @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable String key,
      long visits,
      BigDecimal dwellS,
      BigDecimal inHoursS,
      BigDecimal overS,
      BigDecimal unobservedS) {}

  private record Key(String operator, @Nullable String key) {}

  private static final class Sums {
    long visits;
    long dwellMillis;
    long inHoursMillis;
    long overMillis;
    long unobservedMillis;
  }

  private final VisitShower shower;
  private final @Nullable String property;
  private final BiFunction<String, Visit, @Nullable String> keyOf;
  private final long freeMillis;
  private final HoursFilter counted;
  private final Map<Key, Sums> sums = new HashMap<>();
  private long heapBytes;

  VisitTotals(Call call, VisitShower shower, ZoneDetails zones) {
    this.shower = shower;
    String by = requireNonNullElse(call.param("by"), "");
    property =
        by.startsWith(BY_PROPERTY) && !by.equals(BY_PROPERTY)
            ? by.substring(BY_PROPERTY.length())
            : null;
    keyOf = keyNamed(by, zones);
    freeMillis = 1000L * call.intParam("free_s", 0, 0, Integer.MAX_VALUE);
    counted = HoursFilter.named(call.param("hours"));
  }

  private BiFunction<String, Visit, @Nullable String> keyNamed(String by, ZoneDetails zones) {
    if (property != null) {
      return property(property, zones);
    }
    return switch (by) {
      case "zone" -> (_, visit) -> visit.zone();
      case "device" -> (_, visit) -> visit.device();
      default -> throw Problem.badRequest("by must be zone, device or property.NAME");
    };
  }

  private BiFunction<String, Visit, @Nullable String> property(String name, ZoneDetails zones) {
    LoadingCache<String, Optional<String>> values =
        Caffeine.newBuilder()
            .maximumWeight(CACHED_CHARS)
            .<String, Optional<String>>weigher((json, _) -> json.length())
            .executor(Runnable::run)
            .build(json -> textOf(KeptProperties.of(json).path(name)));
    return (operator, visit) -> {
      int revision = shower.hours().lastRevisionOf(operator, visit);
      String json = zones.of(operator, visit.zone(), revision, visit.lastInsideAtMillis());
      return json == null ? null : values.get(json).orElse(null);
    };
  }

  private static Optional<String> textOf(JsonNode value) {
    return value.isMissingNode() || value.isNull()
        ? Optional.empty()
        : Optional.of(value.isContainerNode() ? value.toString() : value.asText());
  }

  /// Each visit of a joined stay goes under its own key, and the free time is the stay's first.
  void add(Stay stay) {
    Set<Sums> met = new HashSet<>();
    long freeLeftMillis = freeMillis;
    for (Visit visit : stay.visits()) {
      var key = new Key(stay.operator(), keyOf.apply(stay.operator(), visit));
      Sums own = sums.computeIfAbsent(key, this::begin);
      ZoneHours.Dwell dwell =
          requireNonNullElse(shower.hours().dwellOf(stay.operator(), visit), NO_HOURS);
      long countedMillis =
          visit.dwellMillis()
              - switch (counted) {
                case ANY -> 0;
                case IN -> dwell.outOfHoursMillis();
                case OUT -> dwell.inHoursMillis();
              };
      own.visits += met.add(own) ? 1 : 0;
      own.dwellMillis += visit.dwellMillis();
      own.inHoursMillis += dwell.inHoursMillis();
      own.overMillis += Math.max(0, countedMillis - freeLeftMillis);
      own.unobservedMillis += visit.unobservedMillis();
      freeLeftMillis = Math.max(0, freeLeftMillis - countedMillis);
    }
  }

  boolean isEmpty() {
    return sums.isEmpty();
  }

  /// The property that the totals are by, if no visit's zone has had it.
  @Nullable String unseenProperty() {
    return sums.keySet().stream().allMatch(key -> key.key == null) ? property : null;
  }

  private Sums begin(Key key) {
    heapBytes += BYTES_PER_ROW + (key.key == null ? 0 : 2L * key.key.length());
    return new Sums();
  }

  long heapBytes() {
    return heapBytes;
  }

  List<Row> rows() {
    return sums.entrySet().stream()
        .map(each -> row(each.getKey(), each.getValue()))
        .sorted(comparing(Row::operator).thenComparing(Row::key, nullsLast(naturalOrder())))
        .toList();
  }

  private static Row row(Key key, Sums sums) {
    return new Row(
        key.operator,
        key.key,
        sums.visits,
        Units.seconds(sums.dwellMillis),
        Units.seconds(sums.inHoursMillis),
        Units.seconds(sums.overMillis),
        Units.seconds(sums.unobservedMillis));
  }

  void writeTo(CsvWriter csv) throws IOException {
    csv.row("operator", "key", "visits", "dwell_s", "in_hours_s", "over_s", "unobserved_s");
    for (Row row : rows()) {
      csv.text(row.operator).text(requireNonNullElse(row.key, "")).number(row.visits);
      List.of(row.dwellS, row.inHoursS, row.overS, row.unobservedS)
          .forEach(seconds -> csv.plain(seconds.toPlainString()));
      csv.endRow();
    }
    csv.flush();
  }
}
