package dev.waypost.server.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Halves;
import dev.waypost.model.HeapPlan;
import dev.waypost.server.sink.ZoneTags;
import dev.waypost.store.ZoneKeys;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.ref.WeakReference;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Which zones have ever had which tags, so that shards can pass over the visits to all others. It
/// reads the catalog when it is first asked, and after that only what is new. Safe for any thread.
public final class TaggedZones {
  /// With more, so many visits match that a page soon fills anyway.
  private static final int MOST_ZONES = 50_000;

  private static final int REVISIONS_AT_ONCE = 20_000;
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final long MOST_TAGS = HeapPlan.HERE.bytes(HeapPlan.Part.TAGS) / Long.BYTES;
  private static final Hasher64 HASH = Hashing.komihash5_0(new SecureRandom().nextLong());

  /// Stands for the tags of a zone that nothing describes, which may have had any.
  private static final String ANY = "\n";

  private final Supplier<ZoneCatalog> catalog;
  private WeakReference<@Nullable ZoneCatalog> read = new WeakReference<>(null);
  private int readRevisions;

  /// A hash of an operator and a tag, and that of a zone's id.
  private LongArrayList tagged = new LongArrayList();

  private CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);

  /// @param catalog gives the node's newest generation
  TaggedZones(Supplier<ZoneCatalog> catalog) {
    this.catalog = catalog;
  }

  /// At least the zones whose visits may have any of the tags, by the catalog as it is now. Null if
  /// they are too many, or not known yet. May block.
  @Nullable ZoneKeys of(String operator, Collection<String> tags) {
    ZoneCatalog zones = catalog.get();
    int revisions = countIn(zones);
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    while (!hasRead(zones, revisions)) {
      boolean goesOn =
          startReading()
              .handle((_, failure) -> failure == null)
              .completeOnTimeout(false, endNanos - System.nanoTime(), NANOSECONDS)
              .join();
      if (!goesOn || !zones.equals(catalog.get()) || System.nanoTime() - endNanos > 0) {
        return null;
      }
    }
    int[] wanted = new int[tags.size() + 1];
    int count = 0;
    for (String tag : tags) {
      wanted[count++] = hashOf(operator, tag);
    }
    wanted[count] = hashOf(operator, ANY);
    Arrays.sort(wanted);
    IntSet found = zonesWith(wanted, zones);
    long sinceStamp = 1000 * Math.max(0, zones.horizon().timeMillis());
    return found == null ? null : ZoneKeys.of(found.intStream(), sinceStamp);
  }

  private static int countIn(ZoneCatalog zones) {
    return zones.revisions().endOf(zones.version());
  }

  private synchronized boolean hasRead(ZoneCatalog zones, int revisions) {
    return zones.equals(read.get()) && readRevisions >= revisions;
  }

  private @Nullable IntSet zonesWith(int[] wanted, ZoneCatalog zones) {
    long[] all;
    int count;
    synchronized (this) {
      if (!zones.equals(read.get()) || tagged.size() >= MOST_TAGS) {
        return null;
      }
      all = tagged.elements();
      count = tagged.size();
    }
    IntSet found = new IntOpenHashSet();
    for (int i = 0; i < count && found.size() <= MOST_ZONES; i++) {
      if (Arrays.binarySearch(wanted, Halves.high(all[i])) >= 0) {
        found.add(Halves.low(all[i]));
      }
    }
    return found.size() > MOST_ZONES ? null : found;
  }

  /// Virtual threads are not preempted, so it reads on a thread of its own.
  private synchronized CompletableFuture<Void> startReading() {
    if (reading.isDone()) {
      reading =
          CompletableFuture.runAsync(
              this::readAll, Thread.ofPlatform().daemon().name("read zones' tags")::start);
    }
    return reading;
  }

  /// It holds no generation for long, since a compaction may end it.
  private void readAll() {
    for (boolean more = true; more; ) {
      ZoneCatalog zones = catalog.get();
      int from = startIn(zones);
      int to = Math.min(countIn(zones), from + REVISIONS_AT_ONCE);
      var found = new LongArrayList();
      for (int revision = from; revision < to; revision++) {
        addTags(zones.revisions(), revision, found);
      }
      more = add(found, to) && to - from == REVISIONS_AT_ONCE;
    }
  }

  private synchronized int startIn(ZoneCatalog zones) {
    if (!zones.equals(read.get())) {
      read = new WeakReference<>(zones);
      readRevisions = 0;
      tagged = new LongArrayList();
    }
    return readRevisions;
  }

  /// Returns whether there is room for more.
  private synchronized boolean add(LongArrayList found, int revisions) {
    tagged.addAll(found);
    readRevisions = tagged.size() < MOST_TAGS ? revisions : Integer.MAX_VALUE;
    return tagged.size() < MOST_TAGS;
  }

  private static void addTags(Revisions revisions, int revision, LongArrayList found) {
    boolean isUndescribed =
        revisions.deleted(revision) && revisions.previous(revision) == Revisions.NONE;
    if (isUndescribed || revisions.hasProperties(revision)) {
      Zone zone = revisions.read(revision).zone();
      for (String tag : isUndescribed ? Set.of(ANY) : ZoneTags.tagsOf(zone)) {
        found.add(Halves.pair(hashOf(zone.operator(), tag), ZoneKeys.hashOf(zone.id())));
      }
    }
  }

  private static int hashOf(String operator, String tag) {
    return (int) HASH.hashCharsToLong(operator + "\n" + tag);
  }
}
