package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.GET;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.cluster.query.Page;
import dev.waypost.cluster.query.Queries;
import dev.waypost.formats.CsvWriter;
import dev.waypost.formats.PositionCsvWriter;
import dev.waypost.formats.PositionJson;
import dev.waypost.model.PositionCursor;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Json;
import dev.waypost.server.http.Routes;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/// Saved positions, and visits past and open. JSON comes in pages. CSV comes whole unless a `limit`
/// is given.
public record HistoryApi(Queries queries, Edits edits) {
  private static final String CSV = "text/csv; charset=utf-8";
  private static final int JSON_PAGE = 1_000;
  private static final int MAX_PAGE = 50_000;

  /// Roughly, on the heap.
  private static final long BYTES_PER_VISIT = 600;

  record Visits(List<ShownVisit> visits, @Nullable String next) {}

  record Occupants(List<ShownVisit> devices, @Nullable String next) {}

  private interface Source<T> {
    Page<T> page(@Nullable String cursor, int limit);
  }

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
    Selection selection = select(call, requireNonNullElse(operator, Selection.ALL_OPERATORS));
    if (call.prefers("json", "application/json", "csv")) {
      Page<byte[]> page =
          queries.positions(selection, call.param("cursor"), limit(call, JSON_PAGE));
      writeJson(call, page);
      return;
    }
    var csv = new PositionCsvWriter(call.stream(CSV));
    writeAll(
        call,
        (cursor, limit) -> queries.positions(selection, cursor, limit),
        rows -> {
          call.holdPage(rows.length);
          for (var row = PositionCursor.over(rows); row.next(); ) {
            csv.write(row);
          }
        });
    csv.flush();
  }

  private static void writeJson(Call call, Page<byte[]> page) throws IOException {
    call.holdPage(page.items().length);
    try (JsonGenerator json = PositionJson.generator(call.stream("application/json"))) {
      json.writeStartObject();
      json.writeArrayFieldStart("positions");
      for (var row = PositionCursor.over(page.items()); row.next(); ) {
        PositionJson.write(row.toPosition(), json);
      }
      json.writeEndArray();
      if (page.cursor() != null) {
        json.writeStringField("next", page.cursor());
      }
      json.writeEndObject();
    }
  }

  private void visits(Call call) throws IOException {
    Selection selection = select(call, call.operator()).withZone(Params.id(call, "zone"));
    answerVisits(call, (cursor, limit) -> queries.visits(selection, cursor, limit), Visits::new);
  }

  /// A mistyped zone is refused, so that it does not pass for an empty one.
  private void occupants(Call call) throws IOException {
    edits.history(call);
    answerVisits(
        call,
        (cursor, limit) -> queries.occupants(call.operator(), call.pathParam("id"), cursor, limit),
        Occupants::new);
  }

  private static void answerVisits(
      Call call,
      Source<List<Visit>> source,
      BiFunction<List<ShownVisit>, @Nullable String, Object> json)
      throws IOException {
    String operator = call.operator();
    if (!call.prefers("csv", "text/csv", "json")) {
      Page<List<Visit>> page = source.page(call.param("cursor"), limit(call, JSON_PAGE));
      call.holdPage(page.items().size() * BYTES_PER_VISIT);
      Json.MAPPER.writeValue(
          call.stream("application/json"),
          json.apply(ShownVisit.of(operator, page.items()), page.cursor()));
      return;
    }
    var csv = new CsvWriter(call.stream(CSV));
    ShownVisit.writeHeader(csv);
    writeAll(
        call,
        source,
        visits -> {
          call.holdPage(visits.size() * BYTES_PER_VISIT);
          for (ShownVisit visit : ShownVisit.of(operator, visits)) {
            visit.writeTo(csv);
          }
        });
    csv.flush();
  }

  private static <T> void writeAll(Call call, Source<T> source, Rows<T> rows) throws IOException {
    boolean paged = call.param("limit") != null;
    String cursor = call.param("cursor");
    do {
      Page<T> page = source.page(cursor, limit(call, MAX_PAGE));
      cursor = page.cursor();
      if (paged && cursor != null) {
        call.header("Next-Cursor", cursor);
      }
      rows.write(page.items());
    } while (!paged && cursor != null && call.isOpen());
  }

  private static Selection select(Call call, String operator) {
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
