package dev.waypost.cluster.archive;

import dev.waypost.cluster.doubt.Doubt;
import dev.waypost.cluster.objects.MissingBucket;
import dev.waypost.cluster.objects.NoSuchStoreException;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Deletes the objects of one place that no node needs: those that have expired, that an erasure
/// has replaced, or that were sent and never listed. One round finds them, and a later one asks
/// again before it deletes, since nodes do not answer at one instant and a checkpoint may pass
/// between them.
///
/// It deletes nothing while the place has [Marks] of other nodes than the members.
final class Sweeper {
  /// Long enough for a live node to put back a mark that this cluster has deleted.
  static final Duration WATCH = Marks.PAUSE.multipliedBy(4);

  private static final Pattern DAY = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final Pattern OBJECT = Pattern.compile(".*\\.segment\\.[0-9a-f]+");

  private record Unneeded(String day, List<String> names) {}

  private final ObjectStore store;
  private final Function<String, Set<String>> neededOn;
  private final UnaryOperator<List<String>> orphansAmong;
  private final Supplier<Set<String>> ownMarks;
  private final LongSupplier steadyNanos;
  private final MissingBucket missing;

  /// The erasures that await a sweep, that the one under way is for, and that the last were for.
  private final Set<String> waiting = ConcurrentHashMap.newKeySet();

  private Set<String> serving = Set.of();
  private final Set<String> served = ConcurrentHashMap.newKeySet();

  private List<Unneeded> found = List.of();
  private volatile String failure = "";
  private String orphaned = "";
  private long lastNanos;
  private @Nullable Long aloneSinceNanos;
  private volatile @Nullable Long strangerSinceNanos;

  /// @param neededOn gives the names of a day's objects that any node needs
  /// @param orphansAmong see [Orphans]
  Sweeper(
      ObjectStore store,
      Function<String, Set<String>> neededOn,
      UnaryOperator<List<String>> orphansAmong,
      Supplier<Set<String>> ownMarks,
      LongSupplier steadyNanos) {
    this.ownMarks = ownMarks;
    this.store = store;
    this.neededOn = neededOn;
    this.orphansAmong = orphansAmong;
    this.steadyNanos = steadyNanos;
    missing = new MissingBucket(steadyNanos);
    lastNanos = steadyNanos.getAsLong();
  }

  /// Empty once a sweep has ended that began after the first call for each of these. For any
  /// thread.
  Optional<String> awaitedBy(List<String> erasures) {
    List<String> left = erasures.stream().filter(id -> !served.contains(id)).toList();
    waiting.addAll(left);
    return left.isEmpty()
        ? Optional.empty()
        : Optional.of("it has yet to delete old objects from the archive" + failure);
  }

  /// Returns whether it found the place empty, or its bucket gone for good.
  ///
  /// @param isAbandoned whether the cluster has no more use for the place
  boolean round(Duration interval, BooleanSupplier isAbandoned) throws IOException {
    boolean empty = false;
    try {
      if (found.isEmpty() && isDue(interval)) {
        Set<String> erasures = Set.copyOf(waiting);
        List<Unneeded> unneeded = new ArrayList<>();
        var orphans = new TreeSet<String>();
        empty = search(unneeded, orphans) == 0;
        orphaned =
            orphans.isEmpty()
                ? ""
                : ": %d may hold what an override gave up, so an administrator must delete them. The first is %s/%s"
                    .formatted(orphans.size(), store, orphans.first());
        found = unneeded;
        serving = orphans.isEmpty() ? erasures : Set.of();
        lastNanos = steadyNanos.getAsLong();
      }
      if (!found.isEmpty() && hasLongBeenAlone()) {
        deleteFound();
      }
      missing.found();
    } catch (NoSuchStoreException e) {
      if (!missing.staysMissing() || !isAbandoned.getAsBoolean()) {
        failure = ": " + e.getMessage();
        throw e;
      }
      empty = true;
      found = List.of();
      serving = Set.copyOf(waiting);
    } catch (IOException | RuntimeException e) {
      failure = ": " + Peers.messageOf(e);
      throw e;
    }
    failure = orphaned;
    if (found.isEmpty()) {
      served.addAll(serving);
      waiting.removeAll(serving);
    }
    return empty;
  }

  private boolean isDue(Duration interval) {
    long idleNanos = steadyNanos.getAsLong() - lastNanos;
    return idleNanos >= interval.toNanos()
        || (!waiting.isEmpty() && (orphaned.isEmpty() || idleNanos >= WATCH.toNanos()));
  }

  /// Returns how many objects the place has.
  private int search(List<Unneeded> unneeded, Set<String> orphans) throws IOException {
    int count = 0;
    for (String day : store.list("").keySet().stream().filter(DAY.asMatchPredicate()).toList()) {
      List<String> names =
          store.list(day).keySet().stream()
              .filter(OBJECT.asMatchPredicate())
              .map(name -> day + "/" + name)
              .toList();
      count += names.size();
      List<String> spare = new ArrayList<>(spareOf(day, names));
      if (!spare.isEmpty()) {
        orphans.addAll(orphansAmong.apply(spare));
        spare.removeAll(orphans);
      }
      if (!spare.isEmpty()) {
        unneeded.add(new Unneeded(day, spare));
      }
    }
    return count;
  }

  private boolean hasLongBeenAlone() throws IOException {
    Long sinceNanos = aloneSinceNanos;
    long nowNanos = steadyNanos.getAsLong();
    aloneSinceNanos = null;
    requireAlone();
    aloneSinceNanos = sinceNanos == null ? steadyNanos.getAsLong() : sinceNanos;
    return nowNanos - aloneSinceNanos >= WATCH.toNanos();
  }

  private void requireAlone() throws IOException {
    Set<String> marks = store.list(Marks.FOLDER).keySet();
    if (ownMarks.get().containsAll(marks)) {
      strangerSinceNanos = null;
      return;
    }
    strangerSinceNanos = Objects.requireNonNullElse(strangerSinceNanos, steadyNanos.getAsLong());
    throw new IOException(
        seesStranger()
            ? "another cluster with this one's id may need the old objects. If none does, run '%s', which deletes the marks in %s/%s"
                .formatted(Doubt.ARCHIVE.command(), store, Marks.FOLDER)
            : "it is finding out whether a mark is an old one of its own, or another cluster's");
  }

  /// Whether it has something to delete, and has long seen a mark that is no member's. For any
  /// thread.
  boolean seesStranger() {
    Long sinceNanos = strangerSinceNanos;
    return sinceNanos != null
        && steadyNanos.getAsLong() - sinceNanos >= Marks.BETWEEN_DELETIONS.toNanos();
  }

  private void deleteFound() throws IOException {
    for (Unneeded some : found) {
      for (String name : spareOf(some.day, some.names)) {
        store.delete(name);
      }
    }
    found = List.of();
    aloneSinceNanos = null;
  }

  private List<String> spareOf(String day, List<String> names) {
    Set<String> needed = neededOn.apply(day);
    return names.stream().filter(name -> !needed.contains(name)).toList();
  }
}
