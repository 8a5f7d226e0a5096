package dev.waypost.server.api;

import dev.waypost.cluster.recompute.HistoryImports;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.problem.Problem;
import java.util.concurrent.CompletableFuture;

/// Saves the rows of `POST /v1/positions?history=true`.
public record HistoryUpload(HistoryImports imports) {
  public CompletableFuture<Void> save(PositionWriter rows) {
    for (PositionCursor row = rows.cursor(); row.next(); ) {
      if (row.timeMillis() == Position.ABSENT) {
        throw Problem.badRequest(
            "history needs a time in every row, and one of device '%s' has none, so nothing in this request was saved"
                .formatted(row.device()));
      }
    }
    return CompletableFuture.runAsync(
        () -> imports.save(rows.toByteArray()), Thread::startVirtualThread);
  }
}
