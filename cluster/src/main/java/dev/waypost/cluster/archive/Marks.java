package dev.waypost.cluster.archive;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.objects.NoSuchStoreException;
import dev.waypost.cluster.objects.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// Keeps an empty object with a random name in each place, by which a [Sweeper] of another cluster
/// with the same id can tell that it is not alone.
///
/// A node that may be a copy leaves the marks that it finds, since they may be the original's. A
/// copy that cannot know it is one takes them for its own old ones and deletes them, so a mark is
/// written again and again.
final class Marks {
  static final String FOLDER = "nodes";
  static final Duration PAUSE = Duration.ofSeconds(3);

  /// A copy of the disks that is older than this knows no mark, even if this cluster has stopped.
  private static final Duration LIFE = Duration.ofMinutes(10);

  /// Longer than a [Sweeper] watches, so that it sees a mark which a live stranger puts back.
  static final Duration BETWEEN_DELETIONS = PAUSE.multipliedBy(5);

  /// By URL, the marks that this cluster may have written.
  private static final Table<Mark> OWN = new Table<>("archive-marks", Mark.class);

  /// By URL, the marks that may be the original's, each with the node that may be a copy.
  private static final Table<String> DOUBTED = new Table<>("archive-doubted-marks", String.class);

  record Mark(String place, String node, String name) {
    private String path() {
      return FOLDER + "/" + name;
    }

    private String url() {
      return place + "/" + path();
    }
  }

  /// Whether this node may be a copy of one that exists elsewhere.
  interface Doubt {
    boolean remains() throws IOException;

    void end() throws IOException;
  }

  /// When this node first and last deleted a mark that is no longer in use.
  private record Deletions(long firstNanos, long lastNanos) {}

  private final String self;
  private final Control control;
  private final Supplier<List<String>> members;
  private final Doubt doubt;
  private final Function<String, ObjectStore> stores;
  private final LongSupplier steadyNanos;

  /// Those that the tables listed when this node started.
  private final Set<Mark> found;

  private final Set<String> markedPlaces = ConcurrentHashMap.newKeySet();
  private final Map<Mark, Deletions> deleted = new HashMap<>();
  private volatile String name;
  private long namedNanos;

  /// @param members gives their ids in order
  Marks(
      String self,
      Control control,
      Supplier<List<String>> members,
      Doubt doubt,
      Function<String, ObjectStore> stores,
      LongSupplier steadyNanos) {
    this.self = self;
    this.control = control;
    this.members = members;
    this.doubt = doubt;
    this.stores = stores;
    this.steadyNanos = steadyNanos;
    found = Set.copyOf(control.view().list(OWN).values());
    rename();
  }

  private void rename() {
    name = self + "." + UUID.randomUUID();
    namedNanos = steadyNanos.getAsLong();
  }

  /// For any thread.
  String name() {
    return name;
  }

  /// No object may be sent to a place before this is so. For any thread.
  boolean hasMarked(String place) {
    return markedPlaces.contains(place);
  }

  /// Those with a mark that may be the original's. For any thread.
  Stream<String> doubtedPlaces() {
    ControlView view = control.view();
    return view.list(DOUBTED).keySet().stream()
        .flatMap(url -> view.get(OWN, url).stream())
        .map(Mark::place);
  }

  void round(Set<String> places) throws IOException {
    if (!members.get().contains(self)) {
      return;
    }
    if (steadyNanos.getAsLong() - namedNanos >= LIFE.toNanos()) {
      rename();
    }
    Set<Mark> listed = Set.copyOf(control.view().list(OWN).values());
    markedPlaces.retainAll(places);
    deleted.keySet().retainAll(listed);
    Set<String> marked = new TreeSet<>(places);
    listed.forEach(mark -> marked.add(mark.place));
    boolean mayBeCopy = doubt.remains();
    Chore.each(
        marked, place -> renew(new Mark(place, self, name), places.contains(place), mayBeCopy));
    // A copy that had no mark has no word to wait for, and must not speak for those that had.
    boolean hadMark = found.isEmpty() || found.stream().anyMatch(this::isInherited);
    if (mayBeCopy && listed.stream().noneMatch(hadMark ? this::isInherited : found::contains)) {
      doubt.end();
    }
  }

  private void renew(Mark mine, boolean isWanted, boolean mayBeCopy) throws IOException {
    if (isWanted) {
      if (control.view().get(OWN, mine.url()).isEmpty()) {
        control.put(OWN, mine.url(), mine);
      }
      stores.apply(mine.place).write(mine.path(), _ -> {});
      markedPlaces.add(mine.place);
    }
    for (Mark mark : control.view().list(OWN).values()) {
      if (mark.place.equals(mine.place) && !(isWanted && mark.equals(mine))) {
        try {
          if (isDoubted(mark, mayBeCopy)) {
            forgetIfGone(mark);
          } else if (mark.node.equals(self)
              || (isInherited(mark) && members.get().indexOf(self) == 0)) {
            retire(mark);
          }
        } catch (NoSuchStoreException e) {
          if (isWanted) {
            throw e;
          }
          forget(mark);
        }
      }
    }
  }

  /// Whether an earlier run of this node wrote it, or a node that is no longer a member.
  private boolean isInherited(Mark mark) {
    return mark.node.equals(self) ? found.contains(mark) : !members.get().contains(mark.node);
  }

  /// By deleting it, an administrator says that no other cluster needs the objects.
  private void forgetIfGone(Mark mark) throws IOException {
    if (stores.apply(mark.place).stat(mark.path()).isEmpty()) {
      forget(mark);
    }
  }

  private void forget(Mark mark) {
    control.commit(new Change().delete(OWN, mark.url()).delete(DOUBTED, mark.url()));
  }

  /// The doubt is in the tables, so that it binds the nodes that join a copy, and outlives this
  /// one.
  private boolean isDoubted(Mark mark, boolean mayBeCopy) {
    String doubter = control.view().get(DOUBTED, mark.url()).orElse(null);
    if (doubter == null && mayBeCopy && isInherited(mark)) {
      control.put(DOUBTED, mark.url(), self);
      return true;
    }
    if (self.equals(doubter) && !mayBeCopy) {
      control.delete(DOUBTED, mark.url());
    }
    return doubter != null;
  }

  /// A last write may land after a deletion, so a mark is deleted now and then for a while.
  private void retire(Mark mark) throws IOException {
    long nowNanos = steadyNanos.getAsLong();
    Deletions past = deleted.get(mark);
    if (past == null || nowNanos - past.lastNanos >= BETWEEN_DELETIONS.toNanos()) {
      stores.apply(mark.place).delete(mark.path());
      long firstNanos = past == null ? nowNanos : past.firstNanos;
      deleted.put(mark, new Deletions(firstNanos, nowNanos));
      if (nowNanos - firstNanos >= LIFE.toNanos()) {
        control.delete(OWN, mark.url());
      }
    }
  }
}
