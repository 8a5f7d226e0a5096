package dev.waypost.store;

import dev.waypost.model.DurableFiles;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// An owner's work on one shard's archived segments. One thread sends objects to the bucket, at its
/// own pace, and the next checkpoint lists them in place of what they were made from. So no
/// checkpoint waits for the store.
public final class Archiving {
  /// Each call ends after sending about so much, so that other shards get their turn.
  private static final long MOST_BYTES = 256 << 20;

  private static final int MOST_EXAMINED = 1_000;

  /// An object whose name is a lost one's, with this added, is the word to give that one up.
  private static final String GIVEN_UP = ".lost";

  private final SegmentReads reads;
  private final SegmentFolder folder;

  /// The objects that the store has yet to confirm, by the segments that they replace.
  private final Map<SegmentId, SegmentId> sending = new ConcurrentHashMap<>();

  /// Likewise, those that await a checkpoint.
  private final Map<SegmentId, SegmentId> sent = new ConcurrentHashMap<>();

  /// These objects hold nothing of the erasures that were hidden up to those stamps.
  private final Map<SegmentId, Long> cleanThrough = new ConcurrentHashMap<>();

  private volatile @Nullable SegmentId inFlight;

  Archiving(SegmentReads reads) {
    this.reads = reads;
    folder = reads.folder();
  }

  /// The finished segments on this disk that end by a stamp. Spools stay there.
  public List<SegmentId> localThrough(long stamp) {
    return reads.current().get().stream()
        .filter(id -> !id.isArchived() && id.spooled().isEmpty() && id.lastStamp() <= stamp)
        .toList();
  }

  /// Sends some of [#localThrough], the oldest first. It passes over a damaged one, which is being
  /// repaired.
  ///
  /// @param uploads gives positive numbers that it never repeats
  public void sendThrough(long stamp, String place, LongSupplier uploads) throws IOException {
    long bytes = 0;
    for (SegmentId segment :
        localThrough(stamp).stream()
            .sorted(Comparator.comparingLong(SegmentId::lastStamp))
            .toList()) {
      if (bytes < MOST_BYTES && !sent.containsKey(segment) && folder.sizeBytes(segment) > 0) {
        try (PageReader file = folder.open(segment)) {
          // An outage should not cost a reading of the whole file at each try.
          SegmentId object = sending.get(segment);
          if (object == null || !object.object().place().equals(place)) {
            object = SegmentUpload.describe(segment, file, place, uploads.getAsLong());
          }
          bytes += send(segment, object, file);
        } catch (DamagedSegmentException _) {
          reads.onDamage().accept(segment);
        }
      }
    }
  }

  /// Looks through some archived segments for what has been erased, and sends copies without it.
  ///
  /// @return whether it came any further
  public boolean purge(ShardHistory history, LongSupplier uploads) throws IOException {
    Erased pending =
        new Erased(
            history.erased().hiddenAfter(0).all().stream()
                .filter(each -> !history.hasPurged(each))
                .toList());
    if (pending.all().isEmpty()) {
      cleanThrough.clear();
      return false;
    }
    long stamp = pending.all().stream().mapToLong(Erased.Logged::dueStamp).max().orElseThrow();
    // Those that have waited longest go first, or a stream of erasures would keep it from the end.
    List<Segment<Head>> unknown =
        reads.current().get().stream()
            .filter(id -> id.isArchived() && !sent.containsKey(id) && !isClean(id, stamp))
            .sorted(Comparator.comparingLong(id -> cleanThrough.getOrDefault(id, 0L)))
            .limit(MOST_EXAMINED)
            .map(id -> new Segment<Head>(id, null))
            .toList();
    long[] bytes = {0};
    SlotRange slots = history.slots();
    var sieve = new Sieve(reads, pending, slots);
    for (SegmentId.Kind kind : SegmentId.Kind.values()) {
      new SegmentReadAhead(folder, part -> new Sieve(reads, pending, slots).isClean(kind, part))
          .forEach(
              unknown.stream().filter(each -> each.id().kind() == kind).toList(),
              segment -> {
                SegmentId clean = segment.id();
                if (!sieve.isClean(clean)) {
                  clean = sendRest(segment.id(), sieve, history, uploads.getAsLong());
                  bytes[0] += clean.object().sizeBytes();
                }
                cleanThrough.put(clean, stamp);
                folder.archive().lost().remove(segment.id());
                return bytes[0] < MOST_BYTES;
              });
    }
    return !unknown.isEmpty();
  }

  private SegmentId sendRest(SegmentId old, Sieve sieve, ShardHistory history, long upload)
      throws IOException {
    SegmentId copy =
        old.rewritten(sieve.slots(), Math.max(history.lastStamp(), old.madeStamp()) + 1);
    return sendInstead(old, copy, out -> sieve.writeRest(old, out), upload);
  }

  /// The objects that have been found damaged or missing.
  private List<SegmentId> lost() {
    Set<SegmentId> lost = folder.archive().lost();
    return lost.isEmpty()
        ? List.of()
        : reads.current().get().stream()
            .filter(id -> lost.contains(id) && !sent.containsKey(id))
            .toList();
  }

  /// What an administrator must do before an erasure can end, if anything.
  public Optional<String> awaitedRepair() {
    return lost().stream()
        .findFirst()
        .map(
            id ->
                "%s is damaged or missing. Copy it from a backup, or give its history up by putting an empty object at %1$s%s"
                    .formatted(id.url(), GIVEN_UP));
  }

  /// The lost objects of which an administrator has said that no copy is left.
  public List<SegmentId> givenUp() throws IOException {
    List<SegmentId> givenUp = new ArrayList<>();
    for (SegmentId id : lost()) {
      try {
        var _ =
            folder.archive().buckets().read(id.object().place(), id.objectName() + GIVEN_UP, 0, 1);
        folder.archive().verify(id);
      } catch (DamagedSegmentException _) {
        givenUp.add(id);
      } catch (NoSuchFileException _) {
        // Nobody has said so yet.
      }
    }
    return givenUp;
  }

  /// Sends an empty object in place of one that was [#givenUp]. That of a spool is a spool too.
  public void sendHoleFor(SegmentId lost, SlotRange slots, long upload) throws IOException {
    var hole = SegmentId.hole(lost.kind(), slots, lost.afterStamp(), lost.lastStamp());
    SegmentId listed = lost.awaitsThinning() ? hole.toBeThinnedTo(lost.spooled()) : hole;
    var _ = sendInstead(lost, listed, out -> LostSegments.writeHole(hole, out), upload);
  }

  private SegmentId sendInstead(
      SegmentId old, SegmentId copy, DurableFiles.Content content, long upload) throws IOException {
    Path draft = folder.newDraft(copy);
    try {
      try (OutputStream out = Files.newOutputStream(draft)) {
        content.writeTo(out);
      }
      try (PageReader file = PageReader.of(draft, null)) {
        SegmentId object = SegmentUpload.describe(copy, file, old.object().place(), upload);
        var _ = send(old, object, file);
        return object;
      }
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /// Returns how many bytes it sent.
  private long send(SegmentId replaced, SegmentId object, PageReader file) throws IOException {
    sending.put(replaced, object);
    inFlight = replaced;
    try {
      if (!reads.current().get().contains(replaced)) {
        return 0; // It may hold what an erasure has just taken out.
      }
      SegmentUpload.send(object, file, folder.archive().buckets());
    } finally {
      inFlight = null;
    }
    sent.put(replaced, object);
    sending.remove(replaced);
    return object.object().sizeBytes();
  }

  /// The segment from which an object is being sent at this moment.
  public @Nullable SegmentId inFlight() {
    return inFlight;
  }

  /// Whether a checkpoint would list any new object.
  public boolean awaitsCheckpoint() {
    return !stillWanted(sent).isEmpty();
  }

  /// The objects that a later checkpoint may come to list.
  Stream<SegmentId> unlisted() {
    return Stream.concat(stillWanted(sending).stream(), stillWanted(sent).stream());
  }

  private List<SegmentId> stillWanted(Map<SegmentId, SegmentId> objects) {
    if (!objects.isEmpty()) {
      Set<SegmentId> gone = new HashSet<>(objects.keySet());
      reads.current().get().forEach(gone::remove);
      objects.keySet().removeAll(gone);
    }
    return List.copyOf(objects.values());
  }

  boolean isClean(SegmentId object, long hiddenStamp) {
    return cleanThrough.getOrDefault(object, 0L) >= hiddenStamp;
  }

  /// The same history, with the objects that have been sent.
  Manifest listIn(Manifest manifest) {
    return sent.isEmpty()
        ? manifest
        : manifest.withFiles(
            listIn(manifest.positions()), listIn(manifest.alerts()), manifest.purged(), folder);
  }

  /// A copy of the head has the id of a segment that was cut at the same entry, and must be on
  /// disk.
  private Manifest.Series listIn(Manifest.Series series) {
    return new Manifest.Series(
        series.segments().stream()
            .map(id -> id.afterStamp() == series.headAfterStamp() ? id : sent.getOrDefault(id, id))
            .toList(),
        series.headAfterStamp());
  }
}
