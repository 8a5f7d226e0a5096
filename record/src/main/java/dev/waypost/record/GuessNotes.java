package dev.waypost.record;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.model.Guess;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The stretches that the live engine or a review has named. They lie among a shard's notes, one
/// note for each device and cause, so a device that is garbled all day takes little room.
public final class GuessNotes {
  private static final String PREFIX = "guess/";

  /// Beyond so many in one note, the two that lie nearest become one.
  private static final int MOST_STRETCHES = 8;

  /// @param notedMillis by our clock, when any of it was last named
  private record Stretch(long fromMillis, long toMillis, long notedMillis) {
    Stretch join(Stretch later) {
      return new Stretch(
          fromMillis, Math.max(toMillis, later.toMillis), Math.max(notedMillis, later.notedMillis));
    }

    /// What lies before and after the period.
    Stream<Stretch> without(Erasure order) {
      Stream.Builder<Stretch> left = Stream.builder();
      if (fromMillis < order.fromMillis()) {
        left.add(new Stretch(fromMillis, Math.min(toMillis, order.fromMillis() - 1), notedMillis));
      }
      if (toMillis >= order.toMillis()) {
        left.add(new Stretch(Math.max(fromMillis, order.toMillis()), toMillis, notedMillis));
      }
      return left.build();
    }
  }

  /// @param stretches in order of time
  private record Note(
      String operator, String device, Unjudged.Cause cause, List<Stretch> stretches) {
    static Note fromBytes(byte[] bytes) {
      var in = new ByteReader(bytes);
      return new Note(
          in.text(),
          in.text(),
          Unjudged.Cause.valueOf(in.text()),
          Stream.generate(() -> new Stretch(in.signed(), in.signed(), in.signed()))
              .limit(in.count())
              .toList());
    }

    byte[] toBytes() {
      var out = new ByteWriter().text(operator).text(device).text(cause.name());
      out.varint(stretches.size());
      stretches.forEach(s -> out.signed(s.fromMillis).signed(s.toMillis).signed(s.notedMillis));
      return out.toByteArray();
    }

    String key() {
      return PREFIX + operator + "\n" + device + "\n" + cause.name();
    }

    Note with(List<Stretch> others) {
      return new Note(operator, device, cause, others);
    }

    Stream<Stretch> since(long millis) {
      return stretches.stream().filter(each -> each.notedMillis >= millis);
    }
  }

  private final SortedMap<String, byte[]> notes;

  public GuessNotes(SortedMap<String, byte[]> notes) {
    this.notes = notes;
  }

  /// Notes what the engine has named at `nowMillis`.
  public void add(List<Guess> guesses, long nowMillis) {
    for (Guess guess : guesses) {
      add(
          new Unjudged(
              DeviceKey.operator(guess.key(), 0),
              DeviceKey.device(guess.key(), 0),
              guess.fromMillis(),
              guess.toMillis(),
              Unjudged.Cause.of(guess.cause())),
          nowMillis);
    }
  }

  void add(Unjudged named, long nowMillis) {
    var note = new Note(named.operator(), named.device(), requireNonNull(named.cause()), List.of());
    byte[] known = notes.get(note.key());
    var all = new ArrayList<>(known == null ? List.of() : Note.fromBytes(known).stretches);
    all.add(new Stretch(named.fromMillis(), named.toMillis(), nowMillis));
    put(note.with(joined(all)));
  }

  /// Joins those that lie within a minute of each other, and as many more as must be.
  private static List<Stretch> joined(List<Stretch> all) {
    all.sort(Comparator.comparingLong(Stretch::fromMillis));
    while (all.size() > 1) {
      int nearest =
          IntStream.range(1, all.size())
              .boxed()
              .min(Comparator.comparingLong(i -> gapBefore(i, all)))
              .orElseThrow();
      if (all.size() <= MOST_STRETCHES && gapBefore(nearest, all) > Limits.MINUTE) {
        break;
      }
      all.set(nearest - 1, all.get(nearest - 1).join(all.remove(nearest)));
    }
    return all;
  }

  private static long gapBefore(int index, List<Stretch> all) {
    return all.get(index).fromMillis - all.get(index - 1).toMillis;
  }

  /// Those of one operator, or of all, that were named from a time of ours on.
  public List<Unjudged> since(@Nullable String operator, long millis) {
    return read(operator)
        .flatMap(
            note ->
                note.since(millis)
                    .map(
                        each ->
                            new Unjudged(
                                note.operator,
                                note.device,
                                each.fromMillis,
                                each.toMillis,
                                note.cause)))
        .toList();
  }

  /// Once in each hour of our clock, forgets those that were named over a day ago.
  public void expire(long lastMillis, long nowMillis) {
    if (lastMillis / Limits.HOUR != nowMillis / Limits.HOUR) {
      read(null).forEach(note -> put(note.with(note.since(nowMillis - Limits.DAY).toList())));
    }
  }

  void erase(Erasure order) {
    read(order.operator())
        .filter(note -> order.device() == null || note.device.equals(order.device()))
        .forEach(
            note ->
                put(note.with(note.stretches.stream().flatMap(s -> s.without(order)).toList())));
  }

  /// Drops those of other devices, which no erasure would reach after a split.
  void keepOnly(SlotRange slots) {
    read(null)
        .filter(note -> !slots.contains(DeviceKey.slot(note.operator, note.device)))
        .forEach(note -> notes.remove(note.key()));
  }

  private Stream<Note> read(@Nullable String operator) {
    String from = operator == null ? PREFIX : PREFIX + operator + "\n";
    return List.copyOf(notes.subMap(from, from + Character.MAX_VALUE).values()).stream()
        .map(Note::fromBytes);
  }

  private void put(Note note) {
    notes.compute(note.key(), (_, _) -> note.stretches.isEmpty() ? null : note.toBytes());
  }
}
