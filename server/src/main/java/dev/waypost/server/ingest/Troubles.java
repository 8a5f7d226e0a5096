package dev.waypost.server.ingest;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.delay.Holdup.Kind;
import dev.waypost.model.Origin;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// The worst that each sender's requests have met since the last report. Not thread-safe.
final class Troubles {
  /// As in a [Holdup]. If the sender is no gateway, it is left out of reports that grow too long.
  record Whose(String operator, long gateway, long sender, boolean backlog) {
    Whose withoutSender() {
      return new Whose(operator, gateway, Origin.ANONYMOUS, backlog);
    }

    long id() {
      return gateway != Origin.ANONYMOUS ? gateway : sender;
    }
  }

  record Trouble(long delayNanos, long ageNanos, long retryNanos, boolean waiting) {
    Trouble and(Trouble other) {
      return new Trouble(
          Math.max(delayNanos, other.delayNanos),
          Math.max(ageNanos, other.ageNanos),
          Math.max(retryNanos, other.retryNanos),
          waiting || other.waiting);
    }
  }

  private final Map<Whose, Trouble> worst = new LinkedHashMap<>();

  void note(Whose whose, Trouble trouble) {
    worst.merge(whose, trouble, Trouble::and);
  }

  /// Reports and forgets them. Each may give two holdups, and too many would hold up everyone.
  List<Holdup> take(long nowNanos) {
    boolean many = 2 * worst.size() > Holdup.MOST_NAMED;
    Map<Whose, Trouble> told = new LinkedHashMap<>();
    worst.forEach(
        (whose, trouble) ->
            told.merge(
                many || whose.backlog() ? whose.withoutSender() : whose, trouble, Trouble::and));
    worst.clear();
    List<Holdup> holdups = new ArrayList<>();
    told.forEach((whose, trouble) -> report(whose, trouble, holdups, nowNanos));
    return holdups;
  }

  private static void report(Whose whose, Trouble trouble, List<Holdup> holdups, long nowNanos) {
    long untilNanos = nowNanos + Math.max(trouble.retryNanos, Holdup.BRIEF.toNanos());
    if (whose.backlog()) {
      if (trouble.retryNanos > 0
          || trouble.waiting
          || trouble.delayNanos > Holdup.BACKLOG_PROMPT.toNanos()) {
        holdups.add(new Holdup(Kind.BACKLOG, whose.operator(), whose.id(), 0, untilNanos));
      }
    } else if (trouble.retryNanos > 0) {
      holdups.add(new Holdup(Kind.REFUSED, whose.operator(), whose.id(), 0, untilNanos));
    } else {
      if (trouble.delayNanos > Holdup.PROMPT.toNanos()) {
        holdups.add(
            new Holdup(Kind.LATE, whose.operator(), whose.id(), trouble.delayNanos, untilNanos));
      }
      if (trouble.ageNanos > trouble.delayNanos + Holdup.PROMPT.toNanos()) {
        holdups.add(
            new Holdup(Kind.BEHIND, whose.operator(), whose.id(), trouble.ageNanos, untilNanos));
      }
    }
  }
}
