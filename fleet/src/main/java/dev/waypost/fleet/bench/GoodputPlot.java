package dev.waypost.fleet.bench;

import dev.waypost.fleet.bench.OverloadBench.Point;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/// Draws goodput against offered load as SVG, with the second operator's p99 under each point.
final class GoodputPlot {
  private static final int LEFT = 60;
  private static final int TOP = 40;
  private static final int WIDTH = 720;
  private static final int HEIGHT = 240;
  private static final int TOP_PERCENT = 125;

  private GoodputPlot() {}

  static String of(String title, List<Point> points, double capacity) {
    Svg svg = new Svg(LEFT + WIDTH + 20, TOP + HEIGHT + 60);
    svg.title(
        LEFT,
        String.format(
            Locale.ROOT,
            "%s: goodput against offered load, as shares of %,.0f positions/s",
            title,
            capacity));
    for (int percent = 0; percent <= TOP_PERCENT; percent += 25) {
      svg.gridLine(LEFT, y(percent / 100.0), WIDTH, percent + "%");
    }
    StringJoiner line = new StringJoiner(" ");
    for (int i = 0; i < points.size(); i++) {
      Point point = points.get(i);
      double x = LEFT + WIDTH * (i + 0.5) / points.size();
      double y = y(point.goodput() / capacity);
      line.add(String.format(Locale.ROOT, "%.1f,%.1f", x, y));
      svg.add(
          "<path d='M%.1f %.1fV%.1f' stroke='#0072b2'/><circle cx='%.1f' cy='%.1f' r='4' fill='#0072b2'/>",
          x, y, y(point.worstGoodput() / capacity), x, y);
      svg.add(
          "<text x='%.1f' y='%d' text-anchor='middle'>%.1f times offered</text>",
          x, TOP + HEIGHT + 18, point.multiple());
      svg.add(
          "<text x='%.1f' y='%d' text-anchor='middle' fill='#d55e00'>second operator: %d ms</text>",
          x, TOP + HEIGHT + 34, point.bystanderP99Millis());
    }
    svg.add("<polyline points='%s' fill='none' stroke='#0072b2' stroke-width='1.8'/>", line);
    svg.add(
        "<text x='%d' y='%d' fill='#555555'>Each whisker reaches down to the worst 10 s. Latencies are p99.</text>",
        LEFT, TOP + HEIGHT + 54);
    return svg.end();
  }

  private static double y(double share) {
    return TOP + HEIGHT * (1 - Math.min(1, 100 * share / TOP_PERCENT));
  }
}
