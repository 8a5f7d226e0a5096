package dev.waypost.server.binary;

import java.util.concurrent.TimeUnit;

/// Stands in for a thousand other connections to a node.
public final class ManySenders {
  private ManySenders() {}

  public static void comeTo(Spacing spacing) {
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    for (int i = 0; i < 1_000; i++) {
      spacing.newSender().millisAfter(1, nowMillis);
    }
    spacing.tick(System.nanoTime());
  }
}
