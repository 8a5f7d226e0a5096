package dev.waypost.server.api;

import static dev.waypost.cluster.query.ClusterQueries.BYTES_PER_VISIT;
import static io.vertx.core.http.HttpMethod.GET;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.cluster.limit.Readers;
import dev.waypost.cluster.query.ClusterQueries;
import dev.waypost.cluster.query.Page;
import dev.waypost.formats.position.PositionCsvWriter;
import dev.waypost.formats.position.PositionJson;
import dev.waypost.formats.text.CsvWriter;
import dev.waypost.model.PositionCursor;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.ApiJson;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.sink.ZoneDetails;
import dev.waypost.store.SegmentId.Kind;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Saved positions, and visits past and open. JSON comes in pages. CSV comes whole unless a `limit`
/// is given.
public record HistoryApi(
    ClusterQueries queries,
    CatalogAccess edits,
    Readers readers,
    Path stagingFolder,
    ZoneDetails zones,
    RecomputationsApi recomputations,
    KnownNames names,
    PageCursors cursors) {
  private static final String CSV = "text/csv; charset=utf-8";
  private static final int JSON_PAGE = 1_000;
  private static final int MAX_PAGE = 50_000;

  /// Roughly, on the heap, with the copies made on the way from its shard.
  private static final long BYTES_PER_POSITION = 128;

  record Visits(List<?> visits, @Nullable String next, @Nullable String completeFrom) {}

  record Occupants(List<?> devices, @Nullable String next) {}

  private interface Rows<T> {
    void write(T items) throws IOException;
  }

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/positions", Scope.READ, this::positions);
    routes.add(GET, "/v1/visits", Scope.READ, this::visits);
    routes.add(GET, "/v1/zones/:id/devices", Scope.READ, this::occupants);
  }

  private void positions(Call call) throws IOException {
    // One device means one operator's, since device ids repeat across operators.
    String operator = call.param("device") != null ? call.operator() : call.operatorOrAll();
    boolean json = call.prefers("json", "application/json", "csv");
    boolean history = Params.flag(call, "history") && !json;
    Selection selection =
        select(call, requireNonNullElse(operator, Selection.ALL_OPERATORS)).withEvents(history);
    int limit = limit(call, json ? JSON_PAGE : MAX_PAGE);
    var period = new WholePeriod(call, queries.completeness(), Kind.POSITIONS, selection);
    try (var pager =
        new Pager<byte[]>(
            readers,
            operator,
            limit,
            BYTES_PER_POSITION,
            HistoryApi::countRows,
            cursors.guarding(
                period.guarding(
                    (cursor, wanted) -> queries.positions(selection, cursor, wanted))))) {
      if (json) {
        Page<List<byte[]>> page = pager.page(call.param("cursor"), limit);
        writeJson(page, period.completeFrom(), pager.paced(call.stream("application/json")));
        return;
      }
      var csv = new PositionCsvWriter(pager.paced(call.export(CSV, stagingFolder)), history);
      long startMillis = System.currentTimeMillis();
      var times = new ClusterTimes(edits.catalog()::zones);
      writeAll(
          call,
          pager,
          rows -> {
            for (var row = PositionCursor.over(rows); row.next(); ) {
              csv.write(row, times.millisOf(row));
            }
          });
      if (history
          && times.hasLatest()
          && Stream.of("to", "limit", "cursor").allMatch(name -> call.param(name) == null)) {
        var last =
            queries
                .presumptions()
                .last(selection.between(times.latestMillis() + 1, startMillis + 1));
        if (last.isPresent()) {
          csv.writePresumed(last.get().operator(), last.get().device(), last.get().millis());
        }
      }
      csv.flush();
    }
  }

  private static int countRows(byte[] rows) {
    int count = 0;
    for (var row = PositionCursor.over(rows); row.next(); ) {
      count++;
    }
    return count;
  }

  private static void writeJson(
      Page<List<byte[]>> page, @Nullable String completeFrom, OutputStream out) throws IOException {
    try (JsonGenerator json = PositionJson.generator(out)) {
      json.writeStartObject();
      json.writeArrayFieldStart("positions");
      for (byte[] rows : page.items()) {
        for (var row = PositionCursor.over(rows); row.next(); ) {
          PositionJson.write(row.toPosition(), json);
        }
      }
      json.writeEndArray();
      if (page.cursor() != null) {
        json.writeStringField("next", page.cursor());
      }
      if (completeFrom != null) {
        json.writeStringField("complete_from", completeFrom);
      }
      json.writeEndObject();
    }
  }

  private void visits(Call call) throws IOException {
    var filter = new VisitCriteria(call, edits);
    Selection selection =
        filter.narrow(
            select(call, call.operator())
                .withZone(Params.id(call, "zone"))
                .withEpisode(Params.id(call, "episode")));
    if (selection.zone() != null) {
      names.requireZone(selection.operator(), selection.zone());
    }
    String recomputation = Params.id(call, "recomputation");
    if (recomputation != null) {
      answerShown(
          call,
          recomputations.differences(call, recomputation, selection, filter),
          (visits, next) -> new Visits(visits, next, null),
          true);
      return;
    }
    var period =
        new WholePeriod(call, queries.completeness(), Kind.ALERTS, filter.fromFirstExit(selection));
    answerVisits(
        call,
        period.guarding(
            (cursor, limit) -> {
              Page<List<Visit>> page = queries.visits(selection, cursor, limit);
              return new Page<>(
                  page.items().stream().filter(selection::picks).filter(filter::accepts).toList(),
                  page.cursor());
            }),
        (visits, next) -> new Visits(visits, next, period.completeFrom()));
  }

  /// A mistyped zone is refused, so that it does not pass for an empty one.
  private void occupants(Call call) throws IOException {
    edits.history(call);
    answerVisits(
        call,
        (cursor, limit) -> queries.occupants(call.operator(), call.pathParam("id"), cursor, limit),
        Occupants::new);
  }

  private void answerVisits(
      Call call, Pager.Query<List<Visit>> query, BiFunction<List<?>, @Nullable String, Object> json)
      throws IOException {
    ExitCauses causes = ExitCauses.of(edits.catalog());
    answerShown(
        call,
        (cursor, limit) -> {
          Page<List<Visit>> page = query.page(cursor, limit);
          return new Page<>(ShownVisit.of(call.operator(), page.items(), causes), page.cursor());
        },
        json,
        false);
  }

  private void answerShown(
      Call call,
      Pager.Query<List<ShownVisit>> query,
      BiFunction<List<?>, @Nullable String, Object> json,
      boolean withChange)
      throws IOException {
    String operator = call.operator();
    ZoneDetails details = Params.included(call, zones);
    boolean asCsv = call.prefers("csv", "text/csv", "json");
    int limit = limit(call, asCsv ? MAX_PAGE : JSON_PAGE);
    try (var pager =
        new Pager<>(
            readers, operator, limit, BYTES_PER_VISIT, List::size, cursors.guarding(query))) {
      if (!asCsv) {
        Page<List<List<ShownVisit>>> page = pager.page(call.param("cursor"), limit);
        List<ShownVisit> visits = page.items().stream().flatMap(List::stream).toList();
        ApiJson.MAPPER.writeValue(
            pager.paced(call.stream("application/json")),
            json.apply(DetailedVisit.of(visits, details), page.cursor()));
        return;
      }
      var csv = new CsvWriter(pager.paced(call.export(CSV, stagingFolder)));
      Map<String, Function<ShownVisit, @Nullable String>> more = new LinkedHashMap<>();
      if (withChange) {
        more.put("change", ShownVisit::change);
      }
      if (!details.equals(ZoneDetails.NONE)) {
        more.put(DetailedVisit.FIELD, visit -> new DetailedVisit(visit, details).zoneProperties());
      }
      ShownVisit.writeHeader(csv, more.keySet().toArray(String[]::new));
      writeAll(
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

  private static <T> void writeAll(Call call, Pager<T> pager, Rows<T> rows) throws IOException {
    boolean paged = call.param("limit") != null;
    String cursor = call.param("cursor");
    BooleanSupplier isUnderWay = () -> call.isUnderWay() && call.isOpen();
    do {
      Page<List<T>> page =
          paged ? pager.page(cursor, limit(call, MAX_PAGE)) : pager.step(cursor, isUnderWay);
      cursor = page.cursor();
      if (paged && cursor != null) {
        call.header("Next-Cursor", cursor);
      }
      for (T step : page.items()) {
        rows.write(step);
      }
    } while (!paged && cursor != null && call.isOpen());
  }

  private static Selection select(Call call, String operator) {
    Params.requireInOrder(call, "from", "to");
    return Selection.of(operator)
        .withDevice(Params.id(call, "device"))
        .between(
            requireNonNullElse(Params.millis(call, "from"), Long.MIN_VALUE),
            requireNonNullElse(Params.millis(call, "to"), Long.MAX_VALUE));
  }

  private static int limit(Call call, int absent) {
    return call.intParam("limit", absent, 1, MAX_PAGE);
  }
}
