package dev.waypost.cluster.upkeep;

import static java.util.stream.Collectors.groupingBy;

import dev.waypost.cluster.shard.Command.Note;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.Amendment;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.store.AlertLog;
import dev.waypost.store.Erased;
import dev.waypost.store.Retention;
import dev.waypost.store.VisitLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// The amendments that are past their retention while their visits are not. Each is a note in its
/// shard, from just before it leaves the alert log until its visit's exit has left too.
public final class KeptAmendments {
  private static final String PREFIX = "amendment/";
  private static final long OPEN = 0;

  /// @param exitStamp where its visit's exit is in the log, or [#OPEN] if that is not known yet
  private record Kept(Amendment amendment, long exitStamp) {
    static Kept fromBytes(byte[] note) {
      var in = new ByteReader(note);
      long exitStamp = in.varint();
      return new Kept(Amendment.readFrom(in), exitStamp);
    }

    String key() {
      return prefixOf(amendment.operator()) + amendment.episode();
    }

    byte[] toBytes() {
      var out = new ByteWriter().varint(exitStamp);
      amendment.writeTo(out);
      return out.toByteArray();
    }
  }

  private KeptAmendments() {}

  /// A shard's visits, with all their amendments.
  public static VisitLog visitsOf(Shard shard) {
    return shard
        .history()
        .visits()
        .with(
            selection ->
                under(shard, prefixOf(selection.operator())).map(Kept::amendment).toList());
  }

  /// The deletions of those that an erasure takes with its visits.
  public static List<Note> erasedBy(Shard shard, Erased.Logged erasure) {
    return under(shard, prefixOf(erasure.order().operator()))
        .filter(
            kept ->
                erasure.order().device() == null
                    || !isHere(shard, kept.amendment())
                    || erasure.episodes().contains(kept.amendment().episode()))
        .map(kept -> new Note(kept.key(), null))
        .toList();
  }

  /// Logs a retention, and keeps what it must not take.
  static void retain(Shard shard, Retention order) throws IOException {
    AlertLog log = shard.history().alerts();
    List<Amendment> unsettled =
        Stream.concat(
                shard.history().visits().startsDroppedBy(order).stream(),
                under(shard, PREFIX).filter(kept -> kept.exitStamp() == OPEN).map(Kept::amendment))
            .filter(amendment -> isHere(shard, amendment))
            .distinct()
            .toList();
    List<Note> keeps = new ArrayList<>();
    List<Note> drops = new ArrayList<>();
    List<Amendment> ended = new ArrayList<>();
    // The engine comes first: the exit of a visit that is not open there is in the log by then.
    for (Amendment amendment : unsettled) {
      var kept = new Kept(amendment, OPEN);
      if (!isOpen(shard, amendment)) {
        ended.add(amendment);
      } else if (!shard.notes().containsKey(kept.key())) {
        keeps.add(new Note(kept.key(), kept.toBytes()));
      }
    }
    for (var each : ended.stream().collect(groupingBy(Amendment::operator)).entrySet()) {
      Map<String, Long> exits =
          shard
              .history()
              .visits()
              .exitStamps(each.getKey(), each.getValue(), log.oldestAfter(order, each.getKey()));
      for (Amendment amendment : each.getValue()) {
        var kept = new Kept(amendment, exits.getOrDefault(amendment.episode(), OPEN));
        if (kept.exitStamp() != OPEN) {
          keeps.add(new Note(kept.key(), kept.toBytes()));
        } else if (shard.notes().containsKey(kept.key())) {
          drops.add(new Note(kept.key(), null));
        }
      }
    }
    shard.putNotes(keeps);
    shard.retain(order).join();
    under(shard, PREFIX)
        .filter(kept -> !isHere(shard, kept.amendment()) || hasExpired(kept, log))
        .forEach(kept -> drops.add(new Note(kept.key(), null)));
    shard.putNotes(drops);
  }

  private static boolean hasExpired(Kept kept, AlertLog log) {
    return kept.exitStamp() != OPEN
        && kept.exitStamp() < log.oldest(kept.amendment().operator()).stamp();
  }

  /// Both halves of a split begin with all the notes and files of the whole.
  private static boolean isHere(Shard shard, Amendment amendment) {
    return shard.slots().contains(DeviceKey.slot(amendment.operator(), amendment.device()));
  }

  private static boolean isOpen(Shard shard, Amendment amendment) {
    return shard
        .withEngine(
            engine ->
                engine
                    .queries()
                    .openEpisodes(amendment.operator(), amendment.device(), amendment.zone()))
        .stream()
        .anyMatch(open -> open.episode().equals(amendment.episode()));
  }

  private static Stream<Kept> under(Shard shard, String prefix) {
    return shard.notes().tailMap(prefix).entrySet().stream()
        .takeWhile(note -> note.getKey().startsWith(prefix))
        .map(note -> Kept.fromBytes(note.getValue()));
  }

  /// No operator has a line feed in its name.
  private static String prefixOf(String operator) {
    return PREFIX + operator + "\n";
  }
}
