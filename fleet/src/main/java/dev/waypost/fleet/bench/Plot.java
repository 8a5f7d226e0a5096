package dev.waypost.fleet.bench;

import dev.waypost.fleet.drive.Latencies;
import dev.waypost.fleet.drive.Latencies.Kind;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import org.HdrHistogram.Histogram;

/// Draws each second's p99 as SVG, on a log scale from 10 ms to 100 s.
final class Plot {
  private static final int LEFT = 60;
  private static final int TOP = 60;
  private static final int WIDTH = 720;
  private static final int HEIGHT = 240;
  private static final List<String> DECADES = List.of("10 ms", "100 ms", "1 s", "10 s", "100 s");

  private record Series(Kind kind, String label, String colour) {}

  private static final List<Series> SERIES =
      List.of(
          new Series(Kind.ACKNOWLEDGEMENT, "acknowledgements", "#999999"),
          new Series(Kind.STORM_ACKNOWLEDGEMENT, "the storm's acknowledgements", "#d55e00"),
          new Series(Kind.PROMPT_ALERT, "alerts that awaited no gap", "#0072b2"));

  private final Svg svg = new Svg(LEFT + WIDTH + 20, TOP + HEIGHT + 45);
  private final long seconds;

  private Plot(long seconds) {
    this.seconds = seconds;
  }

  /// `events` are the moments to mark, in milliseconds.
  static String of(
      String title, Latencies latencies, long endMillis, SortedMap<Long, String> events) {
    Plot plot = new Plot(endMillis / 1000);
    plot.svg.title(LEFT, title + ": p99 latency of what was sent in each second");
    plot.axes();
    plot.events(events);
    int drawn = 0;
    for (Series series : SERIES) {
      if (latencies.all(series.kind()).getTotalCount() > 0) {
        plot.line(series, latencies, drawn++);
      }
    }
    return plot.svg.end();
  }

  private void axes() {
    for (int decade = 0; decade < DECADES.size(); decade++) {
      svg.gridLine(LEFT, y(Math.pow(10, decade + 1)), WIDTH, DECADES.get(decade));
    }
    for (long second = 0; second <= seconds; second += 10 * Math.ceilDiv(seconds, 120)) {
      svg.add(
          "<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>",
          x(second), TOP + HEIGHT + 18, second);
    }
  }

  private void events(SortedMap<Long, String> events) {
    int row = 0;
    for (var event : events.entrySet()) {
      double x = x(event.getKey() / 1000);
      int top = TOP - 28 + 12 * (row++ % 3);
      svg.add(
          "<path d='M%.1f %dV%d' stroke='#555555' stroke-dasharray='3'/><text x='%.1f' y='%d'>%s</text>",
          x, top, TOP + HEIGHT, x + 4, top + 9, event.getValue().replace("<", "&lt;"));
    }
  }

  private void line(Series series, Latencies latencies, int place) {
    StringBuilder path = new StringBuilder();
    boolean penDown = false;
    for (long second = 0; second < seconds; second++) {
      Histogram millis = latencies.between(second * 1000, (second + 1) * 1000, series.kind());
      if (millis.getTotalCount() > 0) {
        path.append(
            String.format(
                Locale.ROOT,
                "%s%.1f %.1f",
                penDown ? "L" : "M",
                x(second),
                y((double) millis.getValueAtPercentile(99))));
      }
      penDown = millis.getTotalCount() > 0;
    }
    svg.add("<path d='%s' fill='none' stroke='%s' stroke-width='1.8'/>", path, series.colour());
    svg.add(
        "<text x='%d' y='%d' fill='%s' font-weight='bold'>%s</text>",
        LEFT + place * WIDTH / SERIES.size(), TOP + HEIGHT + 38, series.colour(), series.label());
  }

  private double x(long second) {
    return LEFT + (double) WIDTH * second / seconds;
  }

  private static double y(double millis) {
    int decades = DECADES.size() - 1;
    return TOP
        + HEIGHT * (1 - Math.clamp(Math.log10(Math.max(1, millis)) - 1, 0, decades) / decades);
  }
}
