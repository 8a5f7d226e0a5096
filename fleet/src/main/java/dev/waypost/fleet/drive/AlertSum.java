package dev.waypost.fleet.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.concurrent.atomic.LongAdder;
import java.util.zip.CRC32C;

/// Sums up a set of alerts, so that processes that hold different shares of two sets can compare
/// them by adding their figures. Thread-safe.
public final class AlertSum {
  private final LongAdder count = new LongAdder();
  private final LongAdder checksum = new LongAdder();

  void add(String id) {
    var hash = new CRC32C();
    hash.update(id.getBytes(UTF_8));
    count.increment();
    checksum.add(hash.getValue());
  }

  public long count() {
    return count.sum();
  }

  public long checksum() {
    return checksum.sum();
  }
}
