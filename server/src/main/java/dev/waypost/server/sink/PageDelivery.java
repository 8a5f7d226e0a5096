package dev.waypost.server.sink;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.store.AlertLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// Gets one lane's pages to the receiver, within the node's [PageRoom].
///
/// It holds a page only during a try, and reads it again for the next, so a receiver that is down
/// costs no memory. After a failure it tries one request's worth, until that is taken.
final class PageDelivery implements AutoCloseable {
  /// What is reserved for an alert before it has been read.
  private static final long USUAL_ALERT_BYTES = 2_000;

  /// Long ids and the zones of a silence grow about so much when decoded and written out.
  private static final long BYTES_PER_STORED_BYTE = 8;

  /// A lane may always have this much, which is about what its thread takes.
  private static final long UNCOUNTED_BYTES = 8_000;

  private static final Duration PAUSE_FOR_ROOM = Duration.ofMillis(500);

  /// The alerts from one place on.
  @FunctionalInterface
  interface Source {
    AlertLog.Page read(int limit) throws IOException;
  }

  private record Loaded(AlertLog.Page page, List<Alert> wanted) {}

  private final Outlet outlet;
  private final OwnerLease ownership;
  private final InHand inHand;
  private final Consumer<Backoff.Failure> onFailure;
  private final PageRoom.Lease pageLease;
  private final PageRoom.Lease takenLease;

  /// The sorted marks of the alerts that failed tries did deliver, which need not be repeated.
  private long[] taken = {};

  private final Backoff backoff = new Backoff();

  /// The most alerts that the next try may read. A batch that is tried again does not grow, so it
  /// keeps its id.
  private int limit;

  PageDelivery(
      Outlet outlet, OwnerLease ownership, InHand inHand, Consumer<Backoff.Failure> onFailure) {
    this.inHand = inHand;
    this.outlet = outlet;
    this.ownership = ownership;
    this.onFailure = onFailure;
    pageLease = outlet.newLease();
    takenLease = outlet.newLease();
  }

  /// Returns a page that the receiver has had, however many tries that takes.
  AlertLog.Page next(Source source) throws IOException, InterruptedException {
    limit = backoff.isFailing() ? outlet.requestAlerts() : outlet.pageAlerts();
    while (true) {
      try (pageLease;
          inHand) {
        inHand.beginReading();
        Loaded loaded = load(source);
        if (loaded == null) {
          Thread.sleep(PAUSE_FOR_ROOM);
        } else if (inHand.take(loaded.wanted)) {
          return send(loaded);
        }
      } catch (Backoff.Failure failure) {
        backoff.pauseAfter(failure);
      }
    }
  }

  /// Whether it knows something of failed tries that the next page needs.
  boolean isRecovering() {
    return backoff.isFailing() || taken.length > 0;
  }

  /// Reads as many alerts as there is room for, and one at least. Null if that one is large, and
  /// has to wait for room.
  private @Nullable Loaded load(Source source) throws IOException {
    boolean failing = backoff.isFailing();
    long fitting = pageLease.resize(limit * USUAL_ALERT_BYTES, failing) / USUAL_ALERT_BYTES;
    while (true) {
      AlertLog.Page page = source.read(Math.clamp(fitting, 1, limit));
      List<Alert> wanted = new ArrayList<>();
      for (AlertCursor group = AlertCursor.over(page.groups()); group.next(); ) {
        outlet.wanted(group.tracedAlerts()).forEach(wanted::add);
      }
      long needed =
          BYTES_PER_STORED_BYTE * page.groups().length
              + wanted.stream().mapToLong(outlet::heapBytes).sum();
      long granted = pageLease.resize(needed, failing);
      if (granted == needed) {
        return new Loaded(page, wanted);
      }
      if (page.alerts() <= 1) {
        boolean mayGo = needed <= UNCOUNTED_BYTES || pageLease.tryWhole(needed, failing);
        return mayGo ? new Loaded(page, wanted) : null;
      }
      fitting = page.alerts() * granted / needed * 3 / 4;
    }
  }

  private AlertLog.Page send(Loaded loaded) throws Backoff.Failure, InterruptedException {
    List<Alert> due =
        taken.length == 0
            ? loaded.wanted
            : loaded.wanted.stream().filter(alert -> !has(taken, markOf(alert))).toList();
    var outcome = new Outcome();
    try {
      if (!due.isEmpty()) {
        outlet.deliver(due, outcome);
        backoff.reset();
      }
    } catch (Backoff.Failure failure) {
      limit = Math.min(loaded.page.alerts(), outlet.requestAlerts());
      remember(
          LongStream.concat(
              Arrays.stream(taken),
              outcome.requests.stream().flatMap(List::stream).mapToLong(PageDelivery::markOf)));
      throw failure;
    }
    if (taken.length > 0) {
      long[] passed = loaded.wanted.stream().mapToLong(PageDelivery::markOf).sorted().toArray();
      remember(Arrays.stream(taken).filter(mark -> !has(passed, mark)));
    }
    return loaded.page;
  }

  /// With no room for the marks, those alerts are sent again.
  private void remember(LongStream marks) {
    long[] sorted = marks.sorted().toArray();
    long granted = takenLease.resize((long) Long.BYTES * sorted.length, true);
    taken = Arrays.copyOf(sorted, (int) (granted / Long.BYTES));
  }

  private static boolean has(long[] sorted, long mark) {
    return Arrays.binarySearch(sorted, mark) >= 0;
  }

  private static long markOf(Alert alert) {
    return HexFormat.fromHexDigitsToLong(alert.id(), 0, 2 * Long.BYTES);
  }

  @Override
  public void close() {
    takenLease.close();
  }

  private final class Outcome implements Destination.Listener {
    final Queue<List<Alert>> requests = new ConcurrentLinkedQueue<>();

    @Override
    public void failed(Backoff.Failure failure) {
      onFailure.accept(failure);
    }

    @Override
    public void beforeSending() throws InterruptedException {
      ownership.await();
    }

    @Override
    public void taken(List<Alert> alerts) {
      requests.add(alerts);
    }
  }
}
