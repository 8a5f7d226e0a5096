package dev.waypost.fleet.drive;

import dev.waypost.formats.text.CsvWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/// Latencies in milliseconds, kept by the second in which their clock started. Thread-safe.
public final class Latencies {
  private static final int SIGNIFICANT_DIGITS = 2;

  /// What was timed. All but the redraw's and the edits' count from a batch's scheduled departure.
  public enum Kind {
    /// Until the generator had the batch ready. If this is large, it or the window was the limit.
    OFFER,
    ACKNOWLEDGEMENT,
    /// Until an alert was read whose deciding position waited for no other.
    PROMPT_ALERT,
    /// The same, where a lost or delayed position was awaited.
    GAP_ALERT,
    /// Acknowledgements and alerts of the storm's devices.
    STORM_ACKNOWLEDGEMENT,
    STORM_ALERT,
    /// Those of the latter again whose device lost no position of its backlog.
    WHOLE_BACKLOG_ALERT,
    /// From the redraw to the alert of a device that went on reporting.
    REDRAW_REPORTING,
    REDRAW_SILENT,

    /// From the time of an edit that is sent by itself until it is in force.
    EDIT
  }

  /// The alerts of ordinary devices, which promise 5 is about.
  public static final Set<Kind> LIVE_ALERTS = Set.of(Kind.PROMPT_ALERT, Kind.GAP_ALERT);

  private final Map<Kind, NavigableMap<Long, Histogram>> seconds = new EnumMap<>(Kind.class);

  synchronized void record(Kind kind, long fromMillis, long toMillis, long count) {
    series(kind)
        .computeIfAbsent(fromMillis / 1000, _ -> new Histogram(SIGNIFICANT_DIGITS))
        .recordValueWithCount(Math.max(0, toMillis - fromMillis), count);
  }

  /// What started in the whole seconds from `fromMillis` up to `toMillis`.
  public synchronized Histogram between(long fromMillis, long toMillis, Set<Kind> kinds) {
    Histogram sum = new Histogram(SIGNIFICANT_DIGITS);
    kinds.forEach(
        kind -> series(kind).subMap(fromMillis / 1000, toMillis / 1000).values().forEach(sum::add));
    return sum;
  }

  public Histogram between(long fromMillis, long toMillis, Kind kind) {
    return between(fromMillis, toMillis, Set.of(kind));
  }

  public Histogram all(Kind kind) {
    return between(0, Long.MAX_VALUE, kind);
  }

  /// The highest p99 of any ten seconds in a row.
  public long worstTenSecondP99(long fromMillis, long toMillis, Kind kind) {
    long worst = 0;
    for (long start = fromMillis;
        start == fromMillis || start + 10_000 <= toMillis;
        start += 1000) {
      worst =
          Math.max(
              worst,
              between(start, Math.min(toMillis, start + 10_000), kind).getValueAtPercentile(99));
    }
    return worst;
  }

  /// When the last of what started between the two times was done, rounded up by under a second.
  public synchronized long doneMillis(long fromMillis, long toMillis, Kind kind) {
    return series(kind).subMap(fromMillis / 1000, toMillis / 1000).entrySet().stream()
        .mapToLong(second -> (second.getKey() + 1) * 1000 + second.getValue().getMaxValue())
        .max()
        .orElse(fromMillis);
  }

  /// A row for each kind and second, ready to plot.
  public synchronized void writeTimeline(Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      CsvWriter csv = new CsvWriter(out);
      csv.row("kind", "second", "count", "p50_ms", "p99_ms", "max_ms");
      for (var kind : seconds.entrySet()) {
        for (var second : kind.getValue().entrySet()) {
          Histogram millis = second.getValue();
          csv.plain(kind.getKey().name().toLowerCase(Locale.ROOT))
              .number(second.getKey())
              .number(millis.getTotalCount())
              .number(millis.getValueAtPercentile(50))
              .number(millis.getValueAtPercentile(99))
              .number(millis.getMaxValue())
              .endRow();
        }
      }
      csv.flush();
    }
  }

  private NavigableMap<Long, Histogram> series(Kind kind) {
    return seconds.computeIfAbsent(kind, _ -> new TreeMap<>());
  }
}
