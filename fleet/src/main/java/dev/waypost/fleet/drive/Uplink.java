package dev.waypost.fleet.drive;

import dev.waypost.client.PositionSender;
import dev.waypost.client.WaypostClient;
import dev.waypost.model.PositionWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/// One gateway's way into the cluster. It keeps each device's positions in order.
public interface Uplink extends AutoCloseable {
  /// Copies the rows, blocking only when too much is unacknowledged. They were due `late` ago.
  CompletableFuture<Void> send(PositionWriter rows, Duration late) throws InterruptedException;

  /// Waits until everything sent is acknowledged, or throws.
  void flush();

  @Override
  void close();

  /// The Java client's binary protocol.
  static Uplink binary(WaypostClient client) {
    return binary(client, true);
  }

  /// The same, for a gateway that may not tell the client how late it is.
  static Uplink binary(WaypostClient client, boolean tellsLateness) {
    PositionSender sender = client.newSender();
    return new Uplink() {
      @Override
      public CompletableFuture<Void> send(PositionWriter rows, Duration late) {
        return tellsLateness ? sender.send(rows, late) : sender.send(rows);
      }

      @Override
      public void flush() {
        sender.flush();
      }

      @Override
      public void close() {
        sender.close();
      }
    };
  }
}
