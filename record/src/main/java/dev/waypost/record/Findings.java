package dev.waypost.record;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.query.Backlogs;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertIds;
import dev.waypost.model.Provision;
import dev.waypost.store.Correction;
import dev.waypost.store.Correction.Kind;
import dev.waypost.store.Visit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Turns the differences between one device's published and true visits into corrections of those
/// that are closed, and [OpenStay]s for the others.
final class Findings {
  /// Unobserved time is rounded at both ends of a stay. None at all is still none.
  static final long ROUNDING_MILLIS = 200;

  private final String operator;

  /// None under rules whose dossiers cannot note a visit as listed.
  private final Backlogs backlogs;

  private final Map<String, Correction> closed = new HashMap<>();
  private final Map<String, Visit> engines = new HashMap<>();
  private final Map<String, OpenStay> stays;
  private final Set<String> takenEpisodes = new HashSet<>();
  private final List<Correction> corrections = new ArrayList<>();
  private final List<Difference> differences = new ArrayList<>();
  private boolean moves;
  private boolean renews;
  private long firstEpoch = -1;

  /// `versions` are the newest of each visit that has closed, removed ones too.
  Findings(Present present, List<Correction> versions) {
    operator = present.dossier().operator();
    backlogs =
        present.rules().has(Provision.LATE_VISITS_ARE_DECIDED_ONCE)
            ? present.backlogs()
            : Backlogs.NONE;
    stays = present.dossier().staysByEpisode();
    stays
        .values()
        .removeIf(
            stay ->
                stay instanceof OpenStay.Listed old
                    && !backlogs.remembersAnyOf(old.fromMillis(), old.toMillis()));
    versions.forEach(version -> closed.put(version.visit().episode(), version));
    OpenVisits.of(present.status()).stream()
        .filter(open -> !(stays.get(open.episode()) instanceof OpenStay.Hidden))
        .forEach(open -> engines.put(open.episode(), open));
    takenEpisodes.addAll(closed.keySet());
    takenEpisodes.addAll(stays.keySet());
  }

  /// Has a newer revision count as a difference too, as it gives a visit its tags and properties.
  Findings renewing() {
    renews = true;
    return this;
  }

  /// Has added visits get other episodes than before each erasure, which may have hidden those.
  Findings after(ErasedStretches erased) {
    firstEpoch = -1 - ((long) erased.holes().size() << Short.SIZE);
    return this;
  }

  /// Has true visits to one zone take the place of published ones.
  void replace(List<Visit> published, List<Visit> truth) {
    for (var pair : Pairing.of(published, truth, visit -> engines.containsKey(visit.episode()))) {
      Visit theirs = pair.published();
      Visit ours = pair.truth();
      moves |= theirs == null || ours == null || !haveSameTimes(theirs, ours);
      if (ours == null) {
        close(Kind.REMOVED, requireNonNull(theirs), ended(theirs));
        differences.add(new Difference(Difference.Change.REMOVED, theirs, null));
      } else if (theirs == null) {
        Visit added = marked(ours, Alert.LATE).named(newEpisode(ours), 1);
        add(added);
        differences.add(new Difference(Difference.Change.ADDED, added, null));
      } else if (differ(theirs, ours) || stays.get(theirs.episode()) instanceof OpenStay.Added) {
        int version = theirs.exitedAtMillis() == null ? 1 : theirs.version() + 1;
        Visit changed = marked(ours, theirs.flags() & Alert.LATE).named(theirs.episode(), version);
        change(theirs, changed);
        if (differ(theirs, ours)) {
          differences.add(new Difference(Difference.Change.CHANGED, changed, theirs));
        }
      }
    }
  }

  /// Ends the stays that only reviews could end, where the device was last known to be in them.
  void closeAddedStays() {
    for (OpenStay stay : List.copyOf(stays.values())) {
      if (stay instanceof OpenStay.Added(Visit visit)) {
        close(Kind.STANDS, visit, ended(visit));
      }
    }
  }

  private static boolean haveSameTimes(Visit a, Visit b) {
    return a.enteredAtMillis() == b.enteredAtMillis() && a.endMillis() == b.endMillis();
  }

  private boolean differ(Visit a, Visit b) {
    return (differInTime(a, b) && !isOnlySeenLonger(a, b))
        || (renews && a.exitedAtMillis() != null && b.revision() > a.revision());
  }

  /// An edit can end a stay while its last position is still in doubt, or just after that has been
  /// believed. The second knows more.
  private static boolean isOnlySeenLonger(Visit a, Visit b) {
    return (b.flags() & Alert.ZONE_EDIT) != 0
        && a.lastInsideAtMillis() > b.lastInsideAtMillis()
        && !differInDwell(a, b);
  }

  static boolean differInTime(Visit a, Visit b) {
    return differInDwell(a, b)
        || (a.exitedAtMillis() != null && a.lastInsideAtMillis() != b.lastInsideAtMillis());
  }

  private static boolean differInDwell(Visit a, Visit b) {
    return !haveSameTimes(a, b)
        || (a.unobservedMillis() == 0) != (b.unobservedMillis() == 0)
        || Math.abs(a.unobservedMillis() - b.unobservedMillis()) > ROUNDING_MILLIS;
  }

  private void add(Visit visit) {
    if (visit.exitedAtMillis() == null) {
      stays.put(visit.episode(), new OpenStay.Added(visit));
    } else {
      corrections.add(Correction.first(Kind.STANDS, operator, visit));
      noteListed(visit.episode(), visit);
    }
  }

  private void noteListed(String episode, Visit visit) {
    long fromMillis = visit.enteredAtMillis();
    if (backlogs.remembersAnyOf(fromMillis, visit.endMillis())) {
      stays.put(episode, new OpenStay.Listed(episode, visit.zone(), fromMillis, visit.endMillis()));
    }
  }

  private void change(Visit theirs, Visit ours) {
    Visit raw = engines.get(theirs.episode());
    if (ours.exitedAtMillis() != null) {
      close(Kind.STANDS, theirs, ours);
    } else if (raw == null) {
      add(ours);
    } else {
      stays.put(
          raw.episode(),
          new OpenStay.Adjusted(
              raw.episode(),
              ours.enteredAtMillis() - raw.enteredAtMillis(),
              ours.unobservedMillis() - raw.unobservedMillis()));
    }
  }

  /// Publishes the next version of a visit, which is its first if it was open.
  private void close(Kind kind, Visit theirs, Visit ours) {
    String episode = theirs.episode();
    corrections.add(
        theirs.exitedAtMillis() != null
            ? requireNonNull(closed.get(episode)).next(kind, ours)
            : Correction.first(kind, operator, ours));
    OpenStay stay = stays.get(episode);
    if (stay instanceof OpenStay.Added || stay instanceof OpenStay.Listed) {
      stays.remove(episode);
      if (kind == Kind.STANDS) {
        noteListed(episode, ours);
      }
    } else if (theirs.exitedAtMillis() == null) {
      stays.put(episode, new OpenStay.Hidden(episode));
    }
  }

  /// No position has an epoch below 0, so no alert has this episode.
  private String newEpisode(Visit visit) {
    for (long epoch = firstEpoch; ; epoch--) {
      String episode =
          AlertIds.episode(
              operator, visit.device(), visit.zone(), 0, epoch, visit.enteredAtMillis());
      if (takenEpisodes.add(episode)) {
        return episode;
      }
    }
  }

  static Visit ended(Visit visit) {
    return visit.exitedAtMillis() != null
        ? visit
        : with(visit, visit.lastInsideAtMillis(), visit.flags());
  }

  private static Visit marked(Visit visit, int flag) {
    return with(visit, visit.exitedAtMillis(), (visit.flags() & ~Alert.LATE) | flag);
  }

  static Visit with(Visit visit, @Nullable Long exitedAtMillis, int flags) {
    return new Visit(
        visit.device(),
        visit.zone(),
        visit.revision(),
        visit.episode(),
        visit.enteredAtMillis(),
        exitedAtMillis,
        visit.lastInsideAtMillis(),
        visit.unobservedMillis(),
        flags,
        true,
        visit.version(),
        visit.doubtfulMillis());
  }

  /// Whether any is added or removed, or begins or ends at another time.
  boolean movesAnyVisit() {
    return moves;
  }

  List<Correction> corrections() {
    return corrections;
  }

  List<Difference> differences() {
    return differences;
  }

  List<OpenStay> stays() {
    return List.copyOf(stays.values());
  }
}
