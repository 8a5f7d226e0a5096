package dev.waypost.record;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.store.Selection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The [Recomputation]s that a shard has begun to apply, which lie among its notes. From then on
/// the newest one that covers a visit says how it is to be judged, also for a review.
public record Recomputed(NavigableMap<String, byte[]> notes) {
  private static final String PREFIX = "recomputed/";

  /// @param isWhole whether the shard has published all that it found
  /// @param omissions what it has then left unjudged. Rules before version 6 note none
  public record Note(Recomputation job, boolean isWhole, @Nullable Omissions omissions) {
    public static Note begun(Recomputation job) {
      return new Note(job, false, null);
    }

    public byte[] toBytes() {
      var out = new ByteWriter().blob(job.toBytes()).bool(isWhole);
      if (omissions != null) {
        omissions.writeTo(out);
      }
      return out.toByteArray();
    }

    private Note without(Predicate<Unjudged> unwanted) {
      return omissions == null ? this : new Note(job, isWhole, omissions.without(unwanted));
    }

    public static Note fromBytes(byte[] bytes) {
      var in = new ByteReader(bytes);
      return new Note(
          Recomputation.fromBytes(in.blob()),
          in.bool(),
          in.hasMore() ? Omissions.readFrom(in) : null);
    }
  }

  /// The note of this job, or of a newer one that covers it, if that is wholly published.
  public Optional<Note> whole(Recomputation job) {
    return notesOf(job.operator()).values().stream()
        .map(Note::fromBytes)
        .filter(note -> note.isWhole && note.job.covers(job))
        .max(Comparator.comparingLong(note -> note.job.throughMillis()))
        .map(note -> note.without(stretch -> !job.touches(stretch)));
  }

  /// Whether one that overlaps this job's period is dated after `millis`, and after the job.
  public boolean hasLaterThan(Recomputation job, long millis) {
    return notesOf(job.operator()).values().stream()
        .map(note -> Note.fromBytes(note).job)
        .filter(other -> other.fromMillis() < job.toMillis() && other.toMillis() > job.fromMillis())
        .anyMatch(other -> other.throughMillis() > Math.max(millis, job.throughMillis()));
  }

  /// Takes some of an operator's stretches out of the omissions.
  void forget(String operator, Predicate<Unjudged> unwanted) {
    notesOf(operator).replaceAll((_, note) -> Note.fromBytes(note).without(unwanted).toBytes());
  }

  /// It takes the place of those that it covers.
  void put(Note note) {
    SortedMap<String, byte[]> own = notesOf(note.job.operator());
    own.values().removeIf(other -> note.job.covers(Note.fromBytes(other).job));
    own.put(
        prefixOf(note.job.operator()) + UUID.nameUUIDFromBytes(note.job.toBytes()), note.toBytes());
  }

  void dropAll(String operator) {
    notesOf(operator).clear();
  }

  /// Those that cover some of one device's period, the oldest first.
  List<Recomputation> overlapping(Selection period) {
    String device = Objects.requireNonNull(period.device());
    return notesOf(period.operator()).values().stream()
        .map(note -> Note.fromBytes(note).job)
        .filter(
            job -> job.hasDevice(device) && period.overlaps(job.fromMillis(), job.toMillis() - 1))
        .sorted(Comparator.comparingLong(Recomputation::throughMillis))
        .toList();
  }

  /// Whether any has judged this time of a device.
  boolean hasJudged(String operator, String device, long millis) {
    return overlapping(Selection.of(operator).withDevice(device).between(millis, millis + 1))
        .stream()
        .anyMatch(job -> millis <= job.lastMillis());
  }

  /// The latest time that any has judged, of whichever operator.
  long lastMillis() {
    return notes.subMap(PREFIX, PREFIX + Character.MAX_VALUE).values().stream()
        .mapToLong(note -> Note.fromBytes(note).job.lastMillis())
        .reduce(Long.MIN_VALUE, Math::max);
  }

  private SortedMap<String, byte[]> notesOf(String operator) {
    return notes.subMap(prefixOf(operator), prefixOf(operator) + Character.MAX_VALUE);
  }

  private static String prefixOf(String operator) {
    return PREFIX + operator + "\n";
  }
}
