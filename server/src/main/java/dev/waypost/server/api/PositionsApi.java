package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.GET;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.cluster.limit.Readers;
import dev.waypost.cluster.query.ClusterQueries;
import dev.waypost.cluster.query.Page;
import dev.waypost.formats.position.PositionCsvWriter;
import dev.waypost.formats.position.PositionJson;
import dev.waypost.model.PositionCursor;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.store.SegmentId.Kind;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// `/v1/positions`, for reading.
public record PositionsApi(
    ClusterQueries queries,
    CatalogAccess edits,
    Readers readers,
    Path stagingFolder,
    PageCursors cursors) {
  /// Roughly, on the heap, with the copies made on the way from its shard.
  private static final long BYTES_PER_POSITION = 128;

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/positions", Scope.READ, this::positions);
  }

  private void positions(Call call) throws IOException {
    // One device means one operator's, since device ids repeat across operators.
    String operator = call.param("device") != null ? call.operator() : call.operatorOrAll();
    boolean json = call.prefers("json", "application/json", "csv");
    boolean history = call.flag("history") && !json;
    Selection selection =
        Listings.select(call, requireNonNullElse(operator, Selection.ALL_OPERATORS))
            .withEvents(history);
    int limit = Listings.limit(call, json ? Listings.JSON_PAGE : Listings.MAX_PAGE);
    var period = new WholePeriod(call, queries.completeness(), Kind.POSITIONS, selection, false);
    try (var pager =
        new Pager<byte[]>(
            readers,
            operator,
            limit,
            BYTES_PER_POSITION,
            PositionsApi::countRows,
            cursors.guarding(
                period.guarding(
                    (cursor, wanted) -> queries.positions(selection, cursor, wanted))))) {
      if (json) {
        Page<List<byte[]>> page = pager.page(call.param("cursor"), limit);
        writeJson(page, period.completeFrom(), pager.paced(call.stream("application/json")));
        return;
      }
      var csv =
          new PositionCsvWriter(pager.paced(call.export(Listings.CSV, stagingFolder)), history);
      long startMillis = System.currentTimeMillis();
      var times = new ClusterTimes(edits.catalog()::zones);
      Listings.writeAll(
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
}
