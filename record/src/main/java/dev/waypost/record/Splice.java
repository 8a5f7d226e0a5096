package dev.waypost.record;

import dev.waypost.store.Visit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Joins a stretch of true visits to one zone into the published ones. Each joint is a moment at
/// which both agree on whether the device was inside, so the result still alternates.
///
/// @param afterMillis the first joint. The published visits stand up to here
/// @param untilMillis the second joint, after which they stand again
record Splice(List<Visit> published, List<Visit> truth, long afterMillis, long untilMillis) {
  /// No joint at the end: the truth goes on to the present.
  static final long PRESENT = Long.MAX_VALUE;

  /// A true visit, and those whose start and end it is to have. They are published ones where it
  /// crosses a joint, and else itself.
  ///
  /// @param isShared whether one published visit crosses both joints, and is split between them
  record Graft(Visit visit, Visit start, Visit end, boolean isShared) {
    boolean beginsOutside() {
      return start.enteredAtMillis() != visit.enteredAtMillis();
    }

    boolean endsOutside() {
      return !end.equals(visit);
    }

    /// Whether the true visit has both those ends itself.
    boolean isWhole() {
      return !beginsOutside()
          && end.endMillis() == visit.endMillis()
          && (end.exitedAtMillis() != null
              || end.lastInsideAtMillis() == visit.lastInsideAtMillis());
    }

    /// With the most unobserved time that any of its parts has. A review has a [Joinery] instead,
    /// since its late positions take such time away.
    Visit roughly() {
      long ofStart = beginsOutside() ? start.unobservedMillis() : 0;
      long most = Math.max(visit.unobservedMillis(), Math.max(ofStart, end.unobservedMillis()));
      return isWhole() ? visit : joined(start, end, most);
    }
  }

  /// Moves each joint back until both agree there. The first is moved on instead if it would come
  /// before `earliestMillis`.
  static Splice of(
      List<Visit> published, List<Visit> truth, long earliestMillis, long after, long until) {
    var both = new Splice(published, truth, after, until);
    long first = both.agreedBy(after);
    return new Splice(
        published,
        truth,
        first >= Math.min(earliestMillis, after) ? first : both.agreedFrom(after),
        both.agreedBy(until));
  }

  /// Moves the second joint on from `until` instead of back, if both agree again by `latest`. It is
  /// where the disputed stays have ended, or else at the last enter that brought both inside.
  Splice reaching(long until, long latest) {
    long joint = agreedFrom(until);
    if (joint == PRESENT || joint > latest) {
      joint =
          Stream.concat(published.stream(), truth.stream())
              .mapToLong(Visit::enteredAtMillis)
              .filter(enter -> enter > until && enter <= latest && disputedAt(enter) == null)
              .max()
              .orElse(PRESENT);
    }
    return joint == PRESENT ? this : new Splice(published, truth, afterMillis, joint);
  }

  /// Moves the second joint, if that falls short of `until`, on to the last moment at which one
  /// side leaves just as the other enters. Both are as good as outside there.
  Splice toLastHandOver(long until) {
    if (untilMillis >= until) {
      return this;
    }
    Visit lone = disputedAt(until);
    while (lone != null) {
      long joint = lone.enteredAtMillis() - 1;
      lone = disputedAt(joint);
      if (lone != null && lone.endMillis() == joint + 1) {
        return new Splice(published, truth, afterMillis, joint);
      }
    }
    return this;
  }

  /// Moves the first joint, if that lies beyond `after`, back to the last moment since `earliest`
  /// at which both were inside. A stay that began before the truth did can then still get another
  /// end.
  Splice reachingBack(long earliest, long after) {
    long joint =
        Stream.concat(published.stream(), truth.stream())
            .mapToLong(visit -> visit.endMillis() - 1)
            .filter(last -> last >= earliest && last <= after && disputedAt(last) == null)
            .max()
            .orElse(afterMillis);
    return afterMillis <= after ? this : new Splice(published, truth, joint, untilMillis);
  }

  /// The `others`, with the `truth` in their place for a period and the stays that cross its ends.
  static List<Visit> widely(List<Visit> others, List<Visit> truth, long after, long until) {
    Splice splice = of(others, truth, Long.MIN_VALUE, after, until).reaching(until, PRESENT);
    return (splice.untilMillis < until
            ? new Splice(others, truth, splice.afterMillis, PRESENT)
            : splice)
        .result();
  }

  private List<Visit> result() {
    return resultWith(grafts().stream().map(Graft::roughly).toList());
  }

  /// All the published visits, with others in the place of those that are [#replaced].
  List<Visit> resultWith(List<Visit> replacements) {
    return Stream.concat(
            published.stream().filter(visit -> !isBetweenJoints(visit)), replacements.stream())
        .sorted(Comparator.comparingLong(Visit::enteredAtMillis))
        .toList();
  }

  /// The last moment, up to `millis`, for a joint before a fault of the clock. An engine that goes
  /// over to a new clock moves the starts of the open stays with it. So a published stay that goes
  /// on is left whole, unless a true visit shows that its start was not moved.
  static long clearOfFault(List<Visit> published, List<Visit> truth, long millis) {
    Visit open = at(published, millis);
    return open == null
            || truth.stream().anyMatch(visit -> visit.enteredAtMillis() == open.enteredAtMillis())
        ? millis
        : open.enteredAtMillis() - 1;
  }

  private long agreedBy(long millis) {
    long at = millis;
    for (Visit lone = disputedAt(at); lone != null; lone = disputedAt(at)) {
      at = lone.enteredAtMillis() - 1;
    }
    return at;
  }

  private long agreedFrom(long millis) {
    long at = millis;
    for (Visit lone = disputedAt(at); lone != null; lone = disputedAt(at)) {
      at = lone.endMillis();
    }
    return at;
  }

  /// The visit that only one side has at a moment.
  private @Nullable Visit disputedAt(long millis) {
    Visit theirs = at(published, millis);
    Visit ours = at(truth, millis);
    return theirs == null ? ours : ours == null ? theirs : null;
  }

  static @Nullable Visit at(List<Visit> visits, long millis) {
    for (Visit visit : visits) {
      if (visit.enteredAtMillis() <= millis && millis < visit.endMillis()) {
        return visit;
      }
    }
    return null;
  }

  /// The published visits that [#grafts] take the place of.
  List<Visit> replaced() {
    return published.stream().filter(this::isBetweenJoints).toList();
  }

  private boolean isBetweenJoints(Visit visit) {
    return afterMillis < untilMillis
        && visit.endMillis() > afterMillis
        && visit.enteredAtMillis() <= untilMillis;
  }

  /// The true visits between the joints. One that crosses a joint takes what lies beyond it from
  /// the published visit there.
  List<Graft> grafts() {
    Visit head = at(published, afterMillis);
    Visit tail = at(published, untilMillis);
    List<Graft> grafts = new ArrayList<>();
    for (Visit visit : truth.stream().filter(this::isBetweenJoints).toList()) {
      Visit start = head != null && visit.enteredAtMillis() <= afterMillis ? head : visit;
      Visit end = tail != null && visit.endMillis() > untilMillis ? tail : visit;
      grafts.add(
          new Graft(visit, start, end, head != null && head.equals(tail) && !start.equals(end)));
    }
    return grafts;
  }

  static Visit joined(Visit start, Visit end, long unobservedMillis) {
    return begunAt(
        start.enteredAtMillis(),
        end,
        unobservedMillis,
        Math.max(start.doubtfulMillis(), end.doubtfulMillis()));
  }

  /// What is left of a visit from a time on.
  static Visit begunAt(long entered, Visit visit, long unobservedMillis) {
    return begunAt(entered, visit, Math.max(0, unobservedMillis), visit.doubtfulMillis());
  }

  private static Visit begunAt(
      long entered, Visit end, long unobservedMillis, long doubtfulMillis) {
    long lastInside = Math.max(entered, end.lastInsideAtMillis());
    long dwell = (end.exitedAtMillis() == null ? lastInside : end.endMillis()) - entered;
    return new Visit(
        end.device(),
        end.zone(),
        end.revision(),
        end.episode(),
        entered,
        end.exitedAtMillis(),
        lastInside,
        Math.min(unobservedMillis, dwell),
        end.flags(),
        true,
        1,
        doubtfulMillis);
  }
}
