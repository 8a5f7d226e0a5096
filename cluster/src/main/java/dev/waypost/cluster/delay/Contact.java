package dev.waypost.cluster.delay;

import java.time.Duration;

/// What the answers of one other node prove, and for how long they have proved nothing.
///
/// An answer tells all that the node was holding up at some moment after the question was asked. So
/// what we know of it is as old as that round trip, and once the next answer is overdue we know
/// nothing. Guarded by its [Reach]. Times are by [System#nanoTime].
final class Contact {
  /// A node that has died refuses a call within this. One that is frozen or cut off leaves it open.
  private static final Duration AT_ONCE = Duration.ofSeconds(1);

  /// Fewer may be connections that were dropped.
  private static final int REFUSALS = 3;

  /// Longer than a failover takes.
  private static final Duration CUT_OFF = Duration.ofSeconds(6);

  /// @param gapNanos how long after it the next is due
  record Question(long askedNanos, long gapNanos) {}

  private long askedNanos;
  private long dueNanos;
  private long expectedNanos;
  private long tripNanos;
  private long refusedNanos;
  private int refusals;
  private boolean everHeard;

  /// The time since the last answer, less any for which this node was frozen itself.
  private long awaitedNanos;

  Contact(long nowNanos) {
    askedNanos = nowNanos;
    dueNanos = nowNanos;
    refusedNanos = nowNanos;
    expectedNanos = nowNanos + Holdup.PROMPT.toNanos();
  }

  void await(long stepNanos) {
    awaitedNanos += stepNanos;
  }

  boolean isDue(Duration interval, long nowNanos) {
    boolean justRefused = refusals > 0 && refusals < REFUSALS && refusedNanos - askedNanos >= 0;
    return justRefused || nowNanos - dueNanos >= 0 || nowNanos - askedNanos >= interval.toNanos();
  }

  Question ask(Duration interval, long nowNanos) {
    askedNanos = nowNanos;
    dueNanos = nowNanos + interval.toNanos();
    return new Question(nowNanos, interval.toNanos());
  }

  void onAnswer(Question question, long nowNanos) {
    tripNanos = nowNanos - question.askedNanos;
    expectedNanos = nowNanos + question.gapNanos + Holdup.PROMPT.toNanos();
    awaitedNanos = 0;
    refusals = 0;
    everHeard = true;
  }

  /// Returns whether this shows that a node which was answering has just died.
  boolean onUnreachable(Question question, long nowNanos) {
    if (question.askedNanos - refusedNanos < 0 || refusals == REFUSALS) {
      return false; // It was lost with the same connection as an earlier one.
    }
    boolean wasAwaited = everHeard && !isGone();
    refusals = nowNanos - question.askedNanos < AT_ONCE.toNanos() ? refusals + 1 : 0;
    refusedNanos = nowNanos;
    return wasAwaited && refusals == REFUSALS;
  }

  /// How long its next answer has been overdue, if senders may still be waiting at it, or else 0.
  long overdueNanos(long nowNanos) {
    return isGone() ? 0 : Math.max(0, nowNanos - expectedNanos);
  }

  /// How old its last answer may have been when it came.
  long latenessNanos() {
    return isGone() ? 0 : tripNanos;
  }

  boolean isMissed(long nowNanos) {
    return nowNanos - expectedNanos > 0;
  }

  boolean isCutOff() {
    return awaitedNanos > CUT_OFF.toNanos();
  }

  private boolean isGone() {
    return refusals == REFUSALS || awaitedNanos >= Holdup.LONGEST_ABSENCE.toNanos();
  }
}
