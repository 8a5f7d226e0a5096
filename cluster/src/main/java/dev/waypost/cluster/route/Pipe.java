package dev.waypost.cluster.route;

import dev.waypost.cluster.peer.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/// The parcels for one other node: which may leave now, and whether that node is getting on.
///
/// A connection is first come, first served, and nobody can see into it. So it is given only about
/// what it has carried in the last half second, and the rest waits here. On a slow link, answers
/// then keep coming, and a quiet stream goes ahead of a flood.
///
/// Not thread-safe. Times are by [System#nanoTime].
final class Pipe<T> {
  private static final int LEAST_WINDOW_BYTES = 256 << 10;

  /// Longer than [Deliveries#REPLY_WITHIN], so that the window holds back no link that keeps up.
  private static final Duration WINDOW_WORK = Duration.ofMillis(500);

  private static final int MAX_BUNDLE_BYTES = 1 << 20;
  private static final int PARCEL_HEADER_BYTES = 64;
  private static final int HEAVY_PARCEL_BYTES = 8 << 10;

  /// The order in which streams leave. A reply waits a while for its slowest parcel, so they do not
  /// travel together either.
  private enum Rank {
    LIGHT,
    LIVE,
    BACKLOG
  }

  private static final class Filling<T> {
    final List<T> parcels = new ArrayList<>();
    long bytes;
  }

  private final Function<T, Parcel> parcelOf;
  private List<T> waiting = new ArrayList<>();
  private long flyingBytes;

  /// Each byte fades over [#WINDOW_WORK].
  private double carriedBytes;

  private long fadedNanos;
  private int calls;
  private long heardNanos;

  Pipe(Function<T, Parcel> parcelOf, long nowNanos) {
    this.parcelOf = parcelOf;
    fadedNanos = nowNanos;
  }

  void add(T parcel) {
    waiting.add(parcel);
  }

  /// Those that have yet to leave, in order. The caller may remove some.
  List<T> waiting() {
    return waiting;
  }

  /// Removes the bundles that may leave now. Each stream keeps its order.
  ///
  /// @param isLate tells the shards that keep parcels waiting. Each has bundles of its own, or its
  ///   parcels would hold up the replies to the others'
  List<List<T>> take(Predicate<String> isLate, long nowNanos) {
    fade(nowNanos);
    long windowBytes = LEAST_WINDOW_BYTES + (long) carriedBytes;
    long bundleBytes = Math.min(MAX_BUNDLE_BYTES, windowBytes / 4);
    Map<Long, Rank> ranks = new HashMap<>();
    for (T each : waiting) {
      Parcel parcel = parcelOf.apply(each);
      ranks.merge(parcel.stream(), rankOf(parcel), (a, b) -> a.compareTo(b) > 0 ? a : b);
    }
    Map<String, Boolean> late = new HashMap<>();
    List<List<T>> bundles = new ArrayList<>();
    List<T> left = new ArrayList<>();
    for (Rank rank : Rank.values()) {
      Map<String, Filling<T>> filling = new HashMap<>();
      for (T each : waiting) {
        if (ranks.get(parcelOf.apply(each).stream()) != rank) {
          continue;
        }
        if (rank != Rank.LIGHT && flyingBytes >= windowBytes) {
          left.add(each);
          continue;
        }
        String group = parcelOf.apply(each).group();
        String whose = late.computeIfAbsent(group, isLate::test) ? group : "";
        Filling<T> bundle = filling.get(whose);
        if (bundle == null || bundle.bytes >= bundleBytes) {
          bundle = new Filling<>();
          filling.put(whose, bundle);
          bundles.add(bundle.parcels);
        }
        bundle.parcels.add(each);
        bundle.bytes += bytesOf(each);
        flyingBytes += bytesOf(each);
      }
    }
    waiting = left;
    return bundles;
  }

  int bytesOf(List<T> bundle) {
    return bundle.stream().mapToInt(this::bytesOf).sum();
  }

  /// A call is being made. Returns whether another is ahead of it.
  boolean onCall(long nowNanos) {
    heardNanos = calls == 0 ? nowNanos : heardNanos;
    return calls++ > 0;
  }

  /// A call that carried `bytes` of what was taken has ended.
  void onCallEnded(int bytes, boolean answered, long nowNanos) {
    calls--;
    flyingBytes -= bytes;
    if (answered) {
      fade(nowNanos);
      carriedBytes += bytes;
      heardNanos = nowNanos;
    }
  }

  /// How long calls have been open with none of them answered.
  long silentNanos(long nowNanos) {
    return calls == 0 ? 0 : nowNanos - heardNanos;
  }

  /// How much of that a slow link would explain.
  Duration timeToCarry() {
    return Peers.timeToCarry(flyingBytes);
  }

  /// Whether it has nothing left to do or to remember.
  boolean isSpent(long nowNanos) {
    fade(nowNanos);
    return calls == 0 && flyingBytes == 0 && waiting.isEmpty() && carriedBytes < 1;
  }

  private void fade(long nowNanos) {
    carriedBytes *= Math.exp((double) Math.min(0, fadedNanos - nowNanos) / WINDOW_WORK.toNanos());
    fadedNanos = nowNanos;
  }

  private int bytesOf(T parcel) {
    return PARCEL_HEADER_BYTES + parcelOf.apply(parcel).rows().length;
  }

  private static Rank rankOf(Parcel parcel) {
    if (parcel.rows().length <= HEAVY_PARCEL_BYTES) {
      return Rank.LIGHT;
    }
    return parcel.origin().backlog() ? Rank.BACKLOG : Rank.LIVE;
  }
}
