package dev.waypost.cluster.delay;

import dev.waypost.engine.tick.Tick;
import dev.waypost.model.Origin;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/// Word that we are keeping positions from their shards. It holds until `untilNanos`, by
/// [System#nanoTime], unless its source renews it.
///
/// @param operator may be [dev.waypost.engine.tick.Tick#EVERYONE]
/// @param sender a sender that mixes operators, or [Origin#ANONYMOUS]. If there is one, all the
///   operators that it carries are held up too, and `EVERYONE` means only those
/// @param delayNanos for [Kind#LATE], how long we have had the oldest unsaved row; for
///   [Kind#BEHIND], its age; for [Kind#OUTAGE], 0 or how long it had lasted when a node started.
///   The two kinds for limits say what it is for them
/// @param tag the same in all copies of one report, so that no node hears it twice
public record Holdup(
    Kind kind, String operator, long sender, long delayNanos, long untilNanos, long tag) {
  public static final long UNTAGGED = 0;

  /// A save that takes no longer has delayed nothing.
  public static final Duration PROMPT = Duration.ofMillis(500);

  /// The same for backlog, which goes after live positions.
  public static final Duration BACKLOG_PROMPT = Duration.ofSeconds(2);

  /// How long senders need after a failure or a refusal. It outlasts a client's longest retry.
  public static final Duration GRACE = Duration.ofSeconds(3);

  /// How long they need after a hand-over, a split or a slow answer: one quick retry.
  public static final Duration BRIEF = Duration.ofMillis(400);

  /// By then a sender that got no answer has tried another node.
  public static final Duration LONGEST_ABSENCE = Duration.ofSeconds(15);

  /// No wait for a backlog is longer, so neither is a delay that we count.
  public static final Duration LONGEST = Duration.ofMinutes(15);

  /// Beyond this many operators or senders, naming them costs more than it gains.
  public static final int MOST_NAMED = 512;

  public Holdup(Kind kind, String operator, long delayNanos, long untilNanos) {
    this(kind, operator, Origin.ANONYMOUS, delayNanos, untilNanos);
  }

  public Holdup(Kind kind, String operator, long sender, long delayNanos, long untilNanos) {
    this(kind, operator, sender, delayNanos, untilNanos, UNTAGGED);
  }

  /// What a delay comes to if there is no telling whose positions it holds up, which may be
  /// nothing.
  public static List<Holdup> ofAnyone(long delayNanos, long nowNanos) {
    long countedNanos = Math.min(delayNanos, LONGEST_ABSENCE.toNanos());
    return delayNanos <= PROMPT.toNanos()
        ? List.of()
        : List.of(new Holdup(Kind.LATE, Tick.EVERYONE, countedNanos, nowNanos + BRIEF.toNanos()));
  }

  /// Senders may space their rounds out until then.
  public static Holdup gathering(long untilNanos) {
    return new Holdup(
        Kind.GATHERING, Tick.EVERYONE, Origin.LONGEST_GATHERING.toNanos(), untilNanos);
  }

  /// Something is out now, and senders will need `recovery` once that ends.
  public static Holdup outage(Duration recovery, long nowNanos) {
    return new Holdup(Kind.OUTAGE, Tick.EVERYONE, 0, nowNanos + recovery.toNanos());
  }

  /// Beyond [#MOST_NAMED], the worst of each kind stands for all, and holds up everyone.
  public static List<Holdup> fewer(List<Holdup> holdups) {
    if (holdups.size() <= MOST_NAMED) {
      return holdups;
    }
    Map<Kind, Holdup> worst = new EnumMap<>(Kind.class);
    for (Holdup each : holdups) {
      Holdup known = worst.getOrDefault(each.kind, each);
      long untilNanos = known.untilNanos + Math.max(0, each.untilNanos - known.untilNanos);
      long delayNanos = Math.max(each.delayNanos, known.delayNanos);
      worst.put(each.kind, new Holdup(each.kind, Tick.EVERYONE, delayNanos, untilNanos));
    }
    return List.copyOf(worst.values());
  }

  /// Whether it is a refusal for which waits stand still.
  public boolean stopsWaits() {
    return kind == Kind.REFUSED || (kind == Kind.LIMITED && delayNanos > 0);
  }

  Holdup told(long spareNanos, long newTag) {
    return new Holdup(kind, operator, sender, delayNanos, untilNanos + spareNanos, newTag);
  }

  Holdup longerBy(long nanos) {
    return new Holdup(kind, operator, sender, delayNanos + nanos, untilNanos, tag);
  }

  /// What is held up. Nodes tell each other the ordinals.
  public enum Kind {
    /// A node or a shard is out, so any sender that we do not hear from may be stuck.
    OUTAGE,
    /// Live positions were refused, and there is no telling how old they will be.
    REFUSED,
    /// Live positions are being saved, but slowly.
    LATE,
    /// Backlog is waiting its turn, or was refused.
    BACKLOG,
    /// Live positions came to us old, so their sender has a queue. That holds up a shard only as
    /// far as the shard has heard nothing newer of that sender.
    BEHIND,
    /// Word of some node is this late, so any sender that we do not hear from may be too.
    UNSURE,
    /// Senders keep their rows for up to this long on our account, before any other delay begins.
    GATHERING,
    /// Other devices' positions wait behind some that a limit refuses. A limit may hold for days,
    /// so after [#LONGEST] its delay is 0, and waits run again.
    LIMITED,
    /// A limit has been refusing some rows for this long, and nothing shows whether others wait
    /// behind them. They may, as far as a shard has had nothing of that operator since.
    TURNED_AWAY;

    /// Nodes know these only with [dev.waypost.model.Provision#OUR_DELAYS_CHANGE_NO_ALERT].
    public boolean isOfLimit() {
      return this == LIMITED || this == TURNED_AWAY;
    }
  }
}
