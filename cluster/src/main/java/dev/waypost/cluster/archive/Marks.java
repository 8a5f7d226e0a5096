package dev.waypost.cluster.archive;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.objects.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/// Keeps an empty object with a random name in each place, by which a [Sweeper] of another cluster
/// with the same id can tell that it is not alone. Such a cluster takes the marks from before the
/// two parted for its own old ones, and deletes them, so a mark is written again and again.
final class Marks {
  static final String FOLDER = "nodes";
  static final Duration PAUSE = Duration.ofSeconds(3);

  /// A copy of the disks that is older than this knows no mark, even if this cluster has stopped.
  private static final Duration LIFE = Duration.ofMinutes(10);

  /// By URL, the marks that this cluster may have written.
  private static final Table<Mark> OWN = new Table<>("archive-marks", Mark.class);

  record Mark(String place, String node, String name) {
    private String path() {
      return FOLDER + "/" + name;
    }

    private String url() {
      return place + "/" + path();
    }
  }

  private final String self;
  private final Control control;
  private final Predicate<String> isMember;
  private final Function<String, ObjectStore> stores;
  private final LongSupplier steadyNanos;
  private volatile String name;
  private long namedNanos;

  Marks(
      String self,
      Control control,
      Predicate<String> isMember,
      Function<String, ObjectStore> stores,
      LongSupplier steadyNanos) {
    this.self = self;
    this.control = control;
    this.isMember = isMember;
    this.stores = stores;
    this.steadyNanos = steadyNanos;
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

  /// A place that fails holds up no other.
  void round(Set<String> places) throws IOException {
    if (!isMember.test(self)) {
      return;
    }
    if (steadyNanos.getAsLong() - namedNanos >= LIFE.toNanos()) {
      rename();
    }
    Set<String> marked = new TreeSet<>(places);
    control.view().list(OWN).values().forEach(mark -> marked.add(mark.place));
    IOException failure = null;
    for (String place : marked) {
      try {
        renew(new Mark(place, self, name), places.contains(place));
      } catch (IOException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void renew(Mark mine, boolean isWanted) throws IOException {
    ObjectStore store = stores.apply(mine.place);
    if (isWanted) {
      if (control.view().get(OWN, mine.url()).isEmpty()) {
        control.put(OWN, mine.url(), mine);
      }
      store.write(mine.path(), _ -> {});
    }
    for (Mark mark : control.view().list(OWN).values()) {
      boolean stays =
          mark.node.equals(self) ? isWanted && mark.equals(mine) : isMember.test(mark.node);
      if (!stays && mark.place.equals(mine.place)) {
        store.delete(mark.path());
        control.delete(OWN, mark.url());
      }
    }
  }
}
