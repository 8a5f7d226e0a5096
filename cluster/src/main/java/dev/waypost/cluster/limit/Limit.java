package dev.waypost.cluster.limit;

import dev.waypost.model.MalformedException;
import java.util.Arrays;
import java.util.Locale;

/// What one operator may have, over the whole cluster unless it says otherwise. Each default lies
/// above what an operator with 4M devices, 10M zones and a week of 184 edits a second needs.
public enum Limit {
  DEVICES(5_000_000, "devices"),
  OPEN_PAIRS(100_000_000, "open episodes"),
  HELD_POSITIONS(200_000_000, "positions that are yet to be judged"),
  OPEN_GAPS(5_000_000, "open gaps"),
  LATE_POSITIONS(1_000_000_000, "positions of late backlogs that are still incomplete"),
  ZONES(25_000_000, "zones"),
  ZONE_BYTES(16L << 30, "bytes of zone revisions"),
  ZONE_DATES(100_000, "different seconds at which zone revisions are yet to take effect"),
  GROUP_DEVICES(100_000, "devices in one group"),
  GROUPED_DEVICES(500_000, "devices in all groups together"),
  GROUP_BYTES(256L << 20, "bytes of groups' members, with the past ones whose alerts are kept"),
  READERS(1_000, "exports, queries and feed readers on one node");

  private final String key = name().toLowerCase(Locale.ROOT);
  private final long standard;
  private final String counted;

  Limit(long standard, String counted) {
    this.standard = standard;
    this.counted = counted;
  }

  /// Throws [MalformedException] if no limit has this [#key].
  public static Limit named(String key) {
    return Arrays.stream(values())
        .filter(limit -> limit.key().equals(key))
        .findAny()
        .orElseThrow(
            () ->
                new MalformedException(
                    "there is no limit '%s'; there are %s"
                        .formatted(key, Arrays.stream(values()).map(Limit::key).toList())));
  }

  /// Its name in requests, refusals and metrics.
  public String key() {
    return key;
  }

  /// What holds unless an administrator has set it.
  public long standard() {
    return standard;
  }

  /// The words that refuse an operator because of this limit.
  public String reachedBy(String operator, long value) {
    return String.format(
        Locale.ROOT,
        "operator '%s' is at its limit '%s' of %,d %s",
        operator,
        key(),
        value,
        counted);
  }
}
