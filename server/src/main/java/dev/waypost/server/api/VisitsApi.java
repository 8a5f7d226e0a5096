package dev.waypost.server.api;

import static dev.waypost.cluster.query.ClusterQueries.BYTES_PER_VISIT;
import static io.vertx.core.http.HttpMethod.GET;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.waypost.cluster.limit.Readers;
import dev.waypost.cluster.query.Page;
import dev.waypost.cluster.query.Stay;
import dev.waypost.formats.text.CsvWriter;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.ApiJson;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.sink.ZoneDetails;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Visits past and open, their totals, and who is in a zone.
public record VisitsApi(
    StayQueries stays,
    VisitShower shower,
    Readers readers,
    Path stagingFolder,
    ZoneDetails zones,
    RecomputationsApi recomputations,
    PageCursors cursors) {
  record Visits(List<?> visits, @Nullable String next, @Nullable String completeFrom) {}

  record Occupants(List<?> devices, @Nullable String next) {}

  record Totals(List<VisitTotals.Row> totals, @Nullable String completeFrom) {}

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/visits", Scope.READ, this::visits);
    routes.add(GET, "/v1/visits/totals", Scope.READ, this::totals);
    routes.add(GET, "/v1/zones/:id/devices", Scope.READ, this::occupants);
  }

  private void visits(Call call) throws IOException {
    StayQueries.Asked asked = stays.asked(call);
    String recomputation = Params.id(call, "recomputation");
    if (recomputation != null) {
      if (asked.isJoined() || asked.isForAll()) {
        throw Problem.badRequest("recomputation does not go with join_gap_s or all_operators");
      }
      answer(
          call,
          recomputations.differences(call, recomputation, asked.selection(), asked.criteria()),
          (visits, next) -> new Visits(visits, next, null),
          Map.of("change", ShownVisit::change));
      return;
    }
    WholePeriod period = stays.periodOf(call, asked);
    answer(
        call,
        shown(stays.visits(asked, period, _ -> true), asked.isJoined()),
        (visits, next) -> new Visits(visits, next, period.completeFrom()),
        asked.isJoined()
            ? Map.of("episodes", visit -> String.join(" ", requireNonNull(visit.episodes())))
            : Map.of());
  }

  private void occupants(Call call) throws IOException {
    answer(call, shown(stays.occupants(call), false), Occupants::new, Map.of());
  }

  private Pager.Query<List<ShownVisit>> shown(Pager.Query<List<Stay>> query, boolean isJoined) {
    return (cursor, limit) -> {
      Page<List<Stay>> page = query.page(cursor, limit);
      return new Page<>(
          page.items().stream().map(stay -> shower.show(stay, isJoined)).toList(), page.cursor());
    };
  }

  private void totals(Call call) throws IOException {
    StayQueries.Asked asked = stays.asked(call);
    var totals = new VisitTotals(call, shower, zones);
    boolean asCsv = call.prefers("csv", "text/csv", "json");
    WholePeriod period = stays.periodOf(call, asked);
    var closed = stays.visits(asked, period, stay -> stay.last().exitedAtMillis() != null);
    try (var pager = pager(call, Listings.MAX_PAGE, closed);
        var sums = readers.open(StayQueries.payer(call), 0)) {
      String cursor = null;
      do {
        Page<List<List<Stay>>> step = pager.step(cursor, call::isOpen);
        step.items().forEach(some -> some.forEach(totals::add));
        sums.hold(totals.heapBytes());
        cursor = step.cursor();
      } while (cursor != null && call.isOpen());
      stays.requireKnownNames(asked, totals, call::isOpen);
      if (asCsv) {
        totals.writeTo(new CsvWriter(pager.paced(call.export(Listings.CSV, stagingFolder))));
      } else {
        ApiJson.MAPPER.writeValue(
            pager.paced(call.stream("application/json")),
            new Totals(totals.rows(), period.completeFrom()));
      }
    }
  }

  private <T> Pager<List<T>> pager(Call call, int limit, Pager.Query<List<T>> query) {
    return new Pager<>(
        readers,
        StayQueries.payer(call),
        limit,
        BYTES_PER_VISIT,
        List::size,
        cursors.guarding(query));
  }

  /// @param columns those that CSV has besides the usual ones
  private void answer(
      Call call,
      Pager.Query<List<ShownVisit>> query,
      BiFunction<List<?>, @Nullable String, Object> json,
      Map<String, Function<ShownVisit, @Nullable String>> columns)
      throws IOException {
    ZoneDetails details = Params.included(call, zones);
    boolean asCsv = call.prefers("csv", "text/csv", "json");
    int limit = Listings.limit(call, asCsv ? Listings.MAX_PAGE : Listings.JSON_PAGE);
    try (var pager = pager(call, limit, query)) {
      if (!asCsv) {
        Page<List<List<ShownVisit>>> page = pager.page(call.param("cursor"), limit);
        List<ShownVisit> visits = page.items().stream().flatMap(List::stream).toList();
        ApiJson.MAPPER.writeValue(
            pager.paced(call.stream("application/json")),
            json.apply(DetailedVisit.of(visits, details), page.cursor()));
        return;
      }
      var csv = new CsvWriter(pager.paced(call.export(Listings.CSV, stagingFolder)));
      Map<String, Function<ShownVisit, @Nullable String>> more = new LinkedHashMap<>(columns);
      if (!details.equals(ZoneDetails.NONE)) {
        more.put(DetailedVisit.FIELD, visit -> new DetailedVisit(visit, details).zoneProperties());
      }
      ShownVisit.writeHeader(csv, more.keySet().toArray(String[]::new));
      Listings.writeAll(
          call,
          pager,
          visits -> {
            for (ShownVisit visit : visits) {
              List<String> values = new ArrayList<>();
              more.values()
                  .forEach(column -> values.add(requireNonNullElse(column.apply(visit), "")));
              visit.writeTo(csv, values.toArray(String[]::new));
            }
          });
      csv.flush();
    }
  }
}
