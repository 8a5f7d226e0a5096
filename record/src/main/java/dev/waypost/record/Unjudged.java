package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.model.Guess;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A stretch of a device's history that could not be judged, or only by a guess, so that its
/// operator can be told. A shard keeps those of about the last day as [GuessNotes]. Rules before
/// version 6 give a note of its own to each that a review gives up.
///
/// @param fromMillis with `toMillis`, by the device's clock
/// @param cause null if release 0.4.0 gave it up
public record Unjudged(
    String operator, String device, long fromMillis, long toMillis, @Nullable Cause cause) {
  /// The names are part of the formats.
  public enum Cause {
    CLOCK("its clock leapt, stuck or was set back"),
    NOT_KEPT("retention has dropped its track or its zones of that time"),
    TOO_MANY_POSITIONS("it has too many positions"),
    TOO_MANY_VISITS("it has too many visits"),
    STAY_GOES_ON("a stay that would change is still going on"),
    ERASED("only erased positions could show whether a visit reached into their period"),
    ORDER("its counter or clock went wrong, and the order of its positions is a guess"),
    LEFT_OUT("some of its positions fit nowhere in its track, and raised no alerts"),
    MAY_BE_A_REPLAY("its positions may repeat a track that is no longer kept"),
    FAILED("judging it failed, as the node's log shows");

    public final String text;

    Cause(String text) {
      this.text = text;
    }

    static Cause of(Guess.Cause cause) {
      return switch (cause) {
        case ORDER -> ORDER;
        case LEFT_OUT -> LEFT_OUT;
        case MAY_BE_A_REPLAY -> MAY_BE_A_REPLAY;
        case FAILED -> FAILED;
      };
    }
  }

  private static final String PREFIX = "unjudged/";

  /// Notes it as given up at this time, and forgets those of a day before.
  void noteIn(NavigableMap<String, byte[]> notes, long millis, Rules rules) {
    notes.subMap(PREFIX, keyAt(millis - Limits.DAY)).clear();
    if (cause != null && rules.has(Provision.REVIEWS_NAME_BY_DEVICE)) {
      new GuessNotes(notes).add(this, millis);
      return;
    }
    var note = new ByteWriter();
    writeTo(note);
    notes.put(keyAt(millis) + operator + "\n" + device, note.toByteArray());
  }

  /// As release 0.4.0 notes it.
  static Unjudged withNoCause(Dossier dossier, long toMillis) {
    return new Unjudged(dossier.operator(), dossier.device(), dossier.fromMillis(), toMillis, null);
  }

  /// Those of one operator, or of all, that were given up or guessed at from a time on.
  public static List<Unjudged> since(
      SortedMap<String, byte[]> notes, @Nullable String operator, long millis) {
    Stream<Unjudged> givenUp =
        notes.subMap(keyAt(millis), keyAt(Long.MAX_VALUE)).values().stream()
            .map(Unjudged::fromBytes)
            .filter(each -> operator == null || each.operator.equals(operator));
    return Stream.concat(givenUp, new GuessNotes(notes).since(operator, millis).stream()).toList();
  }

  static void erase(NavigableMap<String, byte[]> notes, Erasure order) {
    new Recomputed(notes).forget(order.operator(), stretch -> stretch.isIn(order));
    notes
        .subMap(PREFIX, keyAt(Long.MAX_VALUE))
        .values()
        .removeIf(note -> fromBytes(note).isIn(order));
    new GuessNotes(notes).erase(order);
  }

  private boolean isIn(Erasure order) {
    return order.names(DeviceKey.of(operator, device), 0) && order.overlaps(fromMillis, toMillis);
  }

  private static Unjudged fromBytes(byte[] note) {
    return readFrom(new ByteReader(note));
  }

  void writeTo(ByteWriter out) {
    out.text(operator).text(device).signed(fromMillis).signed(toMillis);
    if (cause != null) {
      out.text(cause.name());
    }
  }

  /// It must be the last thing to be read.
  static Unjudged readFrom(ByteReader in) {
    return new Unjudged(
        in.text(),
        in.text(),
        in.signed(),
        in.signed(),
        in.hasMore() ? Cause.valueOf(in.text()) : null);
  }

  private static String keyAt(long millis) {
    return PREFIX + "%016x".formatted(Math.max(0, millis));
  }
}
