package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.MINUTE;
import static dev.waypost.engine.tick.Limits.SECOND;
import static java.util.Objects.requireNonNull;

import dev.waypost.record.Dossier.Need;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  private static final class Item {
    byte[] note;
    Dossier dossier;
    long dueMillis;

    /// When it must be reviewed even if it goes on changing.
    long latestMillis = Long.MAX_VALUE;

    /// Since when it has waited for the rest of a backlog.
    long heldMillis = Long.MAX_VALUE;

    int deferrals;
    long pauseMillis = QUIET_MILLIS;

    /// Whether it needed only a [Need#WATCH], and has had nothing but alerts since.
    boolean isOnlyWatched;

    boolean wasShelved;

    /// Whether it waits for more of its track only to spare a second review.
    boolean isSpared;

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

  private Map<String, Item> items = new HashMap<>();

  /// Takes up the notes as they are now, and returns the dossiers that are due, oldest first.
  /// `hurried` operators have someone waiting, and theirs wait only for late positions to stop.
  @SuppressWarnings("ReferenceEquality") // A note that changes gets a new array.
  List<Dossier> due(Map<String, byte[]> notes, long nowMillis, Predicate<String> hurried) {
    Map<String, Item> present = HashMap.newHashMap(items.size());
    List<Dossier> due = new ArrayList<>();
    notes.forEach(
        (key, note) -> {
          Item item = items.get(key);
          if (item == null) {
            item = schedule(new Item(note), nowMillis);
          } else if (item.note != note && !item.change(note)) {
            schedule(item, nowMillis);
          }
          present.put(key, item);
          if (item.dossier.need() != Need.NOTHING && hurried.test(item.dossier.operator())) {
            item.hurry(nowMillis);
          }
          if (item.dueMillis <= nowMillis) {
            due.add(item.dossier);
          }
        });
    items = present;
    due.sort(Comparator.comparingLong(Dossier::stamp));
    return due;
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

  boolean mayShelve(Dossier dossier) {
    Item item = itemOf(dossier);
    return item != null && !item.wasShelved && !item.isHurried;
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

  private @Nullable Item itemOf(Dossier dossier) {
    return items.get(Dossiers.keyOf(dossier.operator(), dossier.device()));
  }

  private static Item schedule(Item item, long nowMillis) {
    Need need = item.dossier.need();
    item.isSpared = false;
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
