package dev.waypost.server.api;

import dev.waypost.cluster.recompute.HistoryImports;
import dev.waypost.model.PositionWriter;
import java.util.concurrent.CompletableFuture;

/// Saves the rows of `POST /v1/positions?history=true`.
public record HistoryUpload(HistoryImports imports) {
  public CompletableFuture<Void> save(PositionWriter rows) {
    return CompletableFuture.runAsync(
        () -> imports.save(rows.toByteArray()), Thread::startVirtualThread);
  }
}
