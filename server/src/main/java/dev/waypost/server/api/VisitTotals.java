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
import dev.waypost.store.Visit;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Adds up closed stays by their operator and one key. For one thread.
final class VisitTotals {
  private static final String BY_PROPERTY = "property.";
  private static final int BYTES_PER_ROW = 400;
  private static final int CACHED_CHARS = 1 << 20;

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
  private final Function<Stay, @Nullable String> keyOf;
  private final long freeMillis;
  private final HoursFilter counted;
  private final Map<Key, Sums> sums = new HashMap<>();
  private long heapBytes;

  VisitTotals(Call call, VisitShower shower, ZoneDetails zones) {
    this.shower = shower;
    keyOf = keyNamed(requireNonNullElse(call.param("by"), ""), zones);
    freeMillis = 1000L * call.intParam("free_s", 0, 0, Integer.MAX_VALUE);
    counted = HoursFilter.named(call.param("hours"));
  }

  private static Function<Stay, @Nullable String> keyNamed(String by, ZoneDetails zones) {
    if (by.startsWith(BY_PROPERTY) && !by.equals(BY_PROPERTY)) {
      return property(by.substring(BY_PROPERTY.length()), zones);
    }
    return switch (by) {
      case "zone" -> stay -> stay.last().zone();
      case "device" -> stay -> stay.last().device();
      default -> throw Problem.badRequest("by must be zone, device or property.NAME");
    };
  }

  private static Function<Stay, @Nullable String> property(String name, ZoneDetails zones) {
    LoadingCache<String, Optional<String>> values =
        Caffeine.newBuilder()
            .maximumWeight(CACHED_CHARS)
            .<String, Optional<String>>weigher((json, _) -> json.length())
            .executor(Runnable::run)
            .build(json -> textOf(KeptProperties.of(json).path(name)));
    return stay -> {
      Visit last = stay.last();
      String json =
          zones.of(stay.operator(), last.zone(), last.revision(), last.lastInsideAtMillis());
      return json == null ? null : values.get(json).orElse(null);
    };
  }

  private static Optional<String> textOf(JsonNode value) {
    return value.isMissingNode() || value.isNull()
        ? Optional.empty()
        : Optional.of(value.isContainerNode() ? value.toString() : value.asText());
  }

  void add(Stay stay) {
    if (stay.last().exitedAtMillis() == null) {
      return;
    }
    Sums own = sums.computeIfAbsent(new Key(stay.operator(), keyOf.apply(stay)), this::begin);
    long countedMillis = 0;
    for (Visit visit : stay.visits()) {
      Long open = shower.hours().openMillis(stay.operator(), visit);
      own.inHoursMillis += open == null ? 0 : open;
      countedMillis +=
          open == null || counted == HoursFilter.ANY
              ? visit.dwellMillis()
              : counted == HoursFilter.IN ? open : visit.dwellMillis() - open;
    }
    own.visits++;
    own.dwellMillis += stay.dwellMillis();
    own.overMillis += Math.max(0, countedMillis - freeMillis);
    own.unobservedMillis += stay.unobservedMillis();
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
