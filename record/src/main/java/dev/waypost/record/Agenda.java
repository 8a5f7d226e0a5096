package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.MINUTE;
import static dev.waypost.engine.tick.Limits.SECOND;
import static java.util.Objects.requireNonNull;

import dev.waypost.record.Dossier.Need;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// When an owner looks at each dossier. It goes by the owner's own clock and is not replicated: a
/// new owner starts all these waits again. For one thread.
final class Agenda {
  /// Late positions come in runs, and each review of a half-filled gap publishes versions.
  private static final long QUIET_MILLIS = 2 * SECOND;

  private static final long LONGEST_RUN_MILLIS = MINUTE;
  private static final long DEFERRAL_MILLIS = 30 * SECOND;
  private static final int MOST_DEFERRALS = 2;
  private static final long WATCH_MILLIS = 10 * MINUTE;
  private static final long LONGEST_SHELVED_MILLIS = 60 * MINUTE;

  private static final Comparator<Dossier> OLDEST_FIRST =
      Comparator.comparingLong(Dossier::stamp)
          .thenComparing(Dossier::operator)
          .thenComparing(Dossier::device);

  private static final class Item {
    byte[] note;
    Dossier dossier;
    long dueMillis;

    /// When its first alarm rings.
    long alarmMillis = Long.MAX_VALUE;

    boolean isGone;

    /// When it must be reviewed even if it goes on changing.
    long latestMillis = Long.MAX_VALUE;

    /// Since when it has waited for the rest of a backlog.
    long heldMillis = Long.MAX_VALUE;

    int deferrals;
    long pauseMillis = QUIET_MILLIS;

    /// Whether it needed only a [Need#WATCH], and has had nothing but alerts since.
    boolean isOnlyWatched;

    /// When its watch calls for a review, whether or not it has had alerts.
    long watchEndMillis;

    boolean wasShelved;

    /// Whether it waits for more of its track only to spare a second review.
    boolean isSpared;

    /// Whether its last review corrected nothing, and it has had no alert or late position since.
    boolean wasFoundRight;

    /// Whether someone waits for it.
    boolean isHurried;

    Item(byte[] note) {
      this.note = note;
      dossier = Dossier.fromBytes(note);
      isOnlyWatched = dossier.need() == Need.WATCH;
    }

    /// Returns whether it stays on the shelf, as it does through its device's alerts.
    boolean change(byte[] newer) {
      Dossier was = dossier;
      note = newer;
      dossier = Dossier.fromBytes(note);
      wasFoundRight &= dossier.need() != Need.REVIEW;
      if (dossier.need() != Need.REVIEW || !dossier.hasLatePositionsOf(was)) {
        isOnlyWatched = dossier.need() == Need.WATCH;
        wasShelved = false;
        isHurried = false;
        deferrals = dossier.need() == Need.REVIEW ? deferrals : 0;
      }
      return wasShelved;
    }

    void hurry(long nowMillis) {
      isHurried = true;
      if (wasShelved || isSpared || dossier.need() != Need.REVIEW) {
        dueMillis = nowMillis;
      }
    }
  }

  private record Alarm(long millis, Item item) {}

  private final Map<String, Item> items = new HashMap<>();

  /// Most items wait for minutes, so a listing looks only at these and at those whose alarms ring.
  private final Set<Item> stirred = new LinkedHashSet<>();

  private final Queue<Alarm> alarms = new PriorityQueue<>(Comparator.comparingLong(Alarm::millis));
  private @Nullable Dossiers followed;
  private long seenChanges;

  /// Takes up the dossiers as they are now, and returns those that are due, oldest first. `hurried`
  /// operators, if there are any, have someone waiting, and theirs wait only for late positions to
  /// stop.
  List<Dossier> due(Dossiers dossiers, long nowMillis, @Nullable Predicate<String> hurried) {
    follow(dossiers, nowMillis);
    if (hurried != null) {
      for (Item item : items.values()) {
        if (hurried.test(item.dossier.operator())) {
          item.hurry(nowMillis);
          stirred.add(item);
        }
      }
    }
    while (!alarms.isEmpty() && alarms.element().millis <= nowMillis) {
      stirred.add(alarms.remove().item);
    }
    stirred.removeIf(item -> item.isGone || sleeps(item, nowMillis));
    return stirred.stream().map(item -> item.dossier).sorted(OLDEST_FIRST).toList();
  }

  private void follow(Dossiers dossiers, long nowMillis) {
    RecentKeys.Since changed =
        dossiers.changedNeeds.since(dossiers.equals(followed) ? seenChanges : -1);
    followed = dossiers;
    seenChanges = changed.count();
    Map<String, byte[]> notes = dossiers.needy(null);
    if (changed.keys() != null) {
      changed.keys().forEach(key -> takeUp(key, notes.get(key), nowMillis));
      return;
    }
    Set<String> gone = new HashSet<>(items.keySet());
    notes.forEach(
        (key, note) -> {
          gone.remove(key);
          takeUp(key, note, nowMillis);
        });
    gone.forEach(key -> takeUp(key, null, nowMillis));
  }

  @SuppressWarnings("ReferenceEquality") // A note that changes gets a new array.
  private void takeUp(String key, byte @Nullable [] note, long nowMillis) {
    Item item = items.get(key);
    if (note == null) {
      if (item != null) {
        item.isGone = true;
        items.remove(key);
      }
    } else if (item == null) {
      items.put(key, schedule(new Item(note), nowMillis));
      stirred.add(items.get(key));
    } else if (item.note != note && !item.change(note)) {
      stirred.add(schedule(item, nowMillis));
    }
  }

  /// Sets the alarm of one that is not due, unless an earlier one is set.
  private boolean sleeps(Item item, long nowMillis) {
    if (item.dueMillis <= nowMillis) {
      return false;
    }
    if (item.alarmMillis <= nowMillis || item.dueMillis < item.alarmMillis) {
      item.alarmMillis = item.dueMillis;
      alarms.add(new Alarm(item.dueMillis, item));
    }
    return true;
  }

  /// Has a dossier that was due wait again, unless it changes first.
  void putOff(Dossier dossier, long nowMillis) {
    Item item = itemOf(dossier);
    if (item != null) {
      item.latestMillis = Long.MAX_VALUE;
      schedule(item, nowMillis);
      item.pauseMillis =
          dossier.need() == Need.REVIEW
              ? QUIET_MILLIS
              : Math.min(2 * item.pauseMillis, WATCH_MILLIS);
    }
  }

  /// The same, for long enough that more of the device's track has come. Returns false, and does
  /// nothing, if it has waited so often enough: no more may come.
  boolean defer(Dossier dossier, long nowMillis) {
    Item item = itemOf(dossier);
    if (item == null || item.deferrals == MOST_DEFERRALS) {
      return false;
    }
    item.deferrals++;
    item.dueMillis = nowMillis + DEFERRAL_MILLIS;
    return true;
  }

  /// As [#defer], but only to spare a second review, and so not while someone waits for this one.
  boolean spare(Dossier dossier, long nowMillis) {
    Item item = itemOf(dossier);
    if (item == null || item.isHurried) {
      return false;
    }
    item.isSpared = defer(dossier, nowMillis);
    return item.isSpared;
  }

  /// Whether a dossier is to wait for the rest of a backlog. One such wait may follow another for
  /// ever, so it is reviewed once a minute all the same.
  boolean holds(Dossier dossier, boolean isAwaited, long nowMillis) {
    Item item = itemOf(dossier);
    if (item == null) {
      return false;
    }
    long sinceMillis = Math.min(item.heldMillis, nowMillis);
    boolean holds = isAwaited && nowMillis - sinceMillis < LONGEST_RUN_MILLIS;
    item.heldMillis = holds ? sinceMillis : Long.MAX_VALUE;
    return holds;
  }

  /// Has a dossier that is only watched wait as long as it would have with no alerts. Returns
  /// false, and does nothing, if that time is up or someone waits for it.
  boolean awaitWatch(Dossier dossier, long nowMillis) {
    Item item = itemOf(dossier);
    if (item == null
        || !item.isOnlyWatched
        || item.isHurried
        || dossier.need() != Need.REVIEW
        || item.watchEndMillis <= nowMillis) {
      return false;
    }
    item.isSpared = true;
    item.dueMillis = item.watchEndMillis;
    return true;
  }

  void onJudged(Dossier dossier, ReviewVerdict verdict) {
    Item item = itemOf(dossier);
    if (item != null) {
      item.wasFoundRight = verdict.corrections() == 0;
    }
  }

  /// Whether a review would only repeat one that found all to be right, with a few positions more.
  boolean isFollowUp(Dossier dossier) {
    Item item = itemOf(dossier);
    return item != null
        && item.wasFoundRight
        && dossier.need() == Need.NEXT_POSITION
        && dossier.latecomers().equals(Latecomers.NONE)
        && !Dossier.diverge(dossier.stays());
  }

  boolean mayShelve(Dossier dossier) {
    Item item = itemOf(dossier);
    return item != null && !item.wasShelved && !item.isHurried;
  }

  boolean isHurried(Dossier dossier) {
    Item item = itemOf(dossier);
    return item != null && item.isHurried;
  }

  boolean isOnlyWatched(Dossier dossier) {
    Item item = itemOf(dossier);
    return item != null && item.isOnlyWatched;
  }

  /// Has a dossier wait, unless it gains late positions or someone asks for it.
  void shelve(Dossier dossier, long nowMillis, long forMillis) {
    Item item = requireNonNull(itemOf(dossier));
    item.wasShelved = true;
    item.dueMillis = nowMillis + Math.clamp(forMillis, 0, LONGEST_SHELVED_MILLIS);
  }

  /// The caller may change when it is due.
  private @Nullable Item itemOf(Dossier dossier) {
    Item item = items.get(Dossiers.keyOf(dossier.operator(), dossier.device()));
    if (item != null) {
      stirred.add(item);
    }
    return item;
  }

  private static Item schedule(Item item, long nowMillis) {
    Need need = item.dossier.need();
    item.isSpared = false;
    item.watchEndMillis = need == Need.WATCH ? nowMillis + WATCH_MILLIS : item.watchEndMillis;
    item.latestMillis =
        need == Need.REVIEW
            ? Math.min(item.latestMillis, nowMillis + LONGEST_RUN_MILLIS)
            : Long.MAX_VALUE;
    item.dueMillis =
        switch (need) {
          case NOTHING -> Long.MAX_VALUE;
          case WATCH -> nowMillis + WATCH_MILLIS;
          case NEXT_POSITION, TIME -> nowMillis + item.pauseMillis;
          case REVIEW -> Math.min(nowMillis + QUIET_MILLIS, item.latestMillis);
        };
    return item;
  }
}
