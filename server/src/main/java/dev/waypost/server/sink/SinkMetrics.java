package dev.waypost.server.sink;

import java.util.List;
import java.util.function.ToDoubleFunction;

/// Writes the series of all sinks in Prometheus's text format. The registry is too slow for tens of
/// thousands: see `journal/many-sinks.md`.
final class SinkMetrics {
  private final StringBuilder text = new StringBuilder();
  private final List<Outlet> outlets;
  private final List<String> labels;

  private SinkMetrics(List<Outlet> outlets) {
    this.outlets = outlets;
    labels = outlets.stream().map(outlet -> labelsOf(outlet.sink())).toList();
  }

  static String of(List<Outlet> outlets, Statuses statuses) {
    var metrics = new SinkMetrics(outlets);
    metrics.add(
        "waypost_sink_delivered_total",
        "counter",
        "Alerts that a sink's receiver took, repeats included",
        Outlet::delivered);
    metrics.add(
        "waypost_sink_failures_total", "counter", "Tries to deliver that failed", Outlet::failures);
    metrics.add(
        "waypost_sink_lag_seconds",
        "gauge",
        "Age of a sink's oldest undelivered alert in the shards owned here",
        outlet -> statuses.of(outlet.sink().id()).lagSeconds());
    return metrics.text.toString();
  }

  private void add(String name, String type, String help, ToDoubleFunction<Outlet> value) {
    text.append("# HELP " + name + " " + help + "\n# TYPE " + name + " " + type + "\n");
    for (int i = 0; i < outlets.size(); i++) {
      text.append(name)
          .append(labels.get(i))
          .append(value.applyAsDouble(outlets.get(i)))
          .append('\n');
    }
  }

  /// No operator has a line feed in its name, and a sink's id is hexadecimal.
  private static String labelsOf(Sink sink) {
    String operator = sink.operator().replace("\\", "\\\\").replace("\"", "\\\"");
    return "{operator=\"" + operator + "\",sink=\"" + sink.id() + "\"} ";
  }
}
