package dev.waypost.fleet.bench;

import java.util.Locale;

/// A picture that is written one element at a time.
final class Svg {
  private final StringBuilder text = new StringBuilder();

  Svg(int width, int height) {
    add(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>",
        width, height);
    add("<rect width='100%%' height='100%%' fill='white'/>");
  }

  void title(int left, String title) {
    add("<text x='%d' y='20' font-size='14' font-weight='bold'>%s</text>", left, title);
  }

  void gridLine(int left, double y, int width, String label) {
    add(
        "<path d='M%d %.1fh%d' stroke='#e4e4e4'/><text x='%d' y='%.1f' text-anchor='end'>%s</text>",
        left, y, width, left - 6, y + 4, label);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  void add(String pattern, Object... values) {
    text.append(String.format(Locale.ROOT, pattern, values)).append('\n');
  }

  String end() {
    return text + "</svg>\n";
  }
}
