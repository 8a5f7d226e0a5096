package dev.waypost.fleet.bench;

import dev.waypost.fleet.check.Checker.Verdict;
import dev.waypost.fleet.truth.Score;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/// A benchmark's last line: its name, then `key=value` pairs. Other versions are compared by it, so
/// keys may be added but never renamed.
final class Figures {
  private static final double MOST_WRONG_PER_10000 = 2;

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

  /// Whether a run may have figures: its promises held, and it is within the limit of wrong visits.
  static boolean counts(Verdict verdict) {
    return verdict.findings().held() && isAccurate(verdict.score());
  }

  /// A short run has few visits, so it may exceed the limit by three standard deviations.
  private static boolean isAccurate(@Nullable Score score) {
    if (score == null) {
      return true;
    }
    double allowed = MOST_WRONG_PER_10000 * score.count(Score.Tally.CLEAR_VISITS) / 10_000;
    return score.wrong() <= allowed + 3 * Math.sqrt(allowed + 1);
  }

  /// A run that does not count has no figure.
  String line(Verdict verdict) {
    if (!verdict.findings().held()) {
      return "bench " + name + ": promises=broken";
    }
    Score score = verdict.score();
    if (score != null && !isAccurate(score)) {
      return "bench " + name + ": " + score.summary() + " accuracy=over_limit";
    }
    return line() + (score == null ? "" : " " + score.summary()) + " promises=held";
  }
}
