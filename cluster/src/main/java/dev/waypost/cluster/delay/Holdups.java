package dev.waypost.cluster.delay;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The holdups that a node knows of, its own and other nodes'. Thread-safe. Times are by
/// [System#nanoTime].
public final class Holdups {
  /// A holdup is news if it adds this much to what was passed on before.
  static final Duration NEWS = Duration.ofMillis(200);

  private static final Duration TAGS_KEPT = Duration.ofSeconds(20);

  private record Key(Holdup.Kind kind, String operator, long sender) {}

  /// For each key, those that no other outlasts with a longer delay.
  private final Map<Key, List<Holdup>> known = new HashMap<>();

  private final Map<Key, List<Holdup>> passedOn = new HashMap<>();

  /// Word lasts from when it is heard, so an echo over a slow link would renew it again and again.
  private LongSet tags = new LongOpenHashSet();

  private LongSet earlierTags = new LongOpenHashSet();
  private @Nullable Long tagsSinceNanos;

  /// Returns those that are news to the neighbours.
  public synchronized List<Holdup> add(List<Holdup> holdups) {
    List<Holdup> news = new ArrayList<>();
    for (Holdup holdup : holdups) {
      long tag = holdup.tag();
      if (tag != Holdup.UNTAGGED && (earlierTags.contains(tag) || !tags.add(tag))) {
        continue;
      }
      addTo(known, holdup, 0);
      if (addTo(passedOn, holdup, NEWS.toNanos())) {
        news.add(holdup);
      }
    }
    return news;
  }

  /// Those that hold now.
  public synchronized List<Holdup> at(long nowNanos) {
    if (tagsSinceNanos == null || nowNanos - tagsSinceNanos > TAGS_KEPT.toNanos()) {
      tagsSinceNanos = nowNanos;
      earlierTags = tags;
      tags = new LongOpenHashSet();
    }
    if (known.isEmpty()) {
      return List.of();
    }
    for (var table : List.of(known, passedOn)) {
      table.values().forEach(some -> some.removeIf(each -> each.untilNanos() - nowNanos <= 0));
      table.values().removeIf(List::isEmpty);
    }
    return known.values().stream().flatMap(List::stream).toList();
  }

  private static boolean addTo(Map<Key, List<Holdup>> table, Holdup holdup, long slackNanos) {
    List<Holdup> alike =
        table.computeIfAbsent(
            new Key(holdup.kind(), holdup.operator(), holdup.sender()), _ -> new ArrayList<>());
    if (alike.stream().anyMatch(other -> covers(other, holdup, slackNanos))) {
      return false;
    }
    alike.removeIf(other -> covers(holdup, other, 0));
    return alike.add(holdup);
  }

  private static boolean covers(Holdup one, Holdup other, long slackNanos) {
    return other.delayNanos() - one.delayNanos() <= slackNanos
        && other.untilNanos() - one.untilNanos() <= slackNanos;
  }
}
