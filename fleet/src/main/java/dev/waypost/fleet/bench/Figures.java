package dev.waypost.fleet.bench;

import dev.waypost.fleet.check.Checker.Verdict;
import dev.waypost.fleet.truth.Score;
import java.util.Locale;
import java.util.StringJoiner;

/// A benchmark's last line: its name, then `key=value` pairs. Other versions are compared by it, so
/// keys may be added but never renamed.
final class Figures {
  private final String name;
  private final StringJoiner pairs = new StringJoiner(" ");

  Figures(String name) {
    this.name = name;
  }

  Figures whole(String key, double value) {
    return whole(key, Math.round(value));
  }

  Figures whole(String key, long value) {
    pairs.add(key + "=" + value);
    return this;
  }

  Figures decimal(String key, double value) {
    pairs.add(String.format(Locale.ROOT, "%s=%.2f", key, value));
    return this;
  }

  /// For a benchmark that judges no alerts.
  String line() {
    return "bench " + name + ": " + pairs;
  }

  /// A run that broke a promise has no figure.
  String line(Verdict verdict) {
    if (!verdict.findings().held()) {
      return "bench " + name + ": promises=broken";
    }
    Score score = verdict.score();
    return line() + (score == null ? "" : " " + score.summary()) + " promises=held";
  }
}
