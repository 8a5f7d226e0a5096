package dev.waypost.server.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Takes the label `operator` out of metrics in Prometheus's text format. Series that differed only
/// in it become one, with the greatest value, so that alarms still go off.
final class NamelessMetrics {
  private static final Pattern NAMED =
      Pattern.compile(
          "([^#].*?[{,])operator=\"(?:[^\"\\\\]|\\\\.)*+\",?(.*}) (\\S+)", Pattern.DOTALL);

  private NamelessMetrics() {}

  static String of(String metrics) {
    List<String> lines = new ArrayList<>();
    Map<String, Integer> places = new HashMap<>();
    for (String line : metrics.split("\n", -1)) {
      Matcher named = NAMED.matcher(line);
      if (!line.contains("operator=\"") || !named.matches()) {
        lines.add(line);
        continue;
      }
      String series = (named.group(1) + named.group(2)).replace(",}", "}");
      String nameless = series + " " + named.group(3);
      Integer place = places.putIfAbsent(series, lines.size());
      if (place == null) {
        lines.add(nameless);
      } else if (valueOf(nameless) > valueOf(lines.get(place))) {
        lines.set(place, nameless);
      }
    }
    return String.join("\n", lines);
  }

  private static double valueOf(String line) {
    return Double.parseDouble(
        line.substring(line.lastIndexOf(' ') + 1).replace("+Inf", "Infinity"));
  }
}
