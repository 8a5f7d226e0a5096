package dev.waypost.cluster.query;

import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.engine.Engine;
import dev.waypost.engine.OpenEpisode;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import dev.waypost.store.VisitLog;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A shard's part in a [Walk] through visits: the finished ones from its log, then the open ones
/// from its engine.
///
/// The open visits of some slots are taken at one entry, and the log is read to exactly that entry.
/// The other slots go on from there. So a visit that ends between two pages is listed once.
final class VisitSteps {
  static final Method<Walk.Question, Visits> ALL =
      new Method<>("visits/1", Walk.Question.class, Visits.class);
  static final Method<Walk.Question, Visits> OPEN =
      new Method<>("open-visits/1", Walk.Question.class, Visits.class);

  private static final int MAX_VISITS = 20_000;

  record Visits(List<Visit> visits, Walk.@Nullable Leg rest) implements Walk.Step {
    @Override
    public int count() {
      return visits.size();
    }
  }

  /// The open visits of the slots before `endSlot`, as of the entry with `stamp`.
  private record Open(List<Visit> visits, int endSlot, long stamp) {}

  private VisitSteps() {}

  static Visits all(Shard shard, Walk.Question question) throws IOException {
    SlotRange slots = question.slotsAt(shard);
    Selection selection = question.selection();
    int limit = Math.min(question.limit(), MAX_VISITS);
    AlertPlace from =
        question.place().length == 0
            ? AlertPlace.START
            : AlertPlace.readFrom(new ByteReader(question.place()));
    VisitLog log = shard.history().visits();
    long stamp = shard.history().lastStamp();
    VisitLog.Page finished = log.read(selection, slots, from, stamp, limit);
    AlertPlace next = finished.next();
    if (next != null || finished.visits().size() == limit) {
      return new Visits(
          finished.visits(), leg(slots, next == null ? AlertPlace.after(stamp) : next));
    }
    Open open = open(shard, slots, selection, limit - finished.visits().size());
    List<Visit> justFinished =
        open.stamp() == stamp
            ? List.of()
            : log.read(selection, slots, AlertPlace.after(stamp), open.stamp(), Integer.MAX_VALUE)
                .visits();
    return new Visits(
        Stream.of(finished.visits(), justFinished, open.visits()).flatMap(List::stream).toList(),
        rest(slots, open));
  }

  static Visits open(Shard shard, Walk.Question question) throws IOException {
    SlotRange slots = question.slotsAt(shard);
    Open open = open(shard, slots, question.selection(), Math.min(question.limit(), MAX_VISITS));
    return new Visits(open.visits(), rest(slots, open));
  }

  private static Open open(Shard shard, SlotRange slots, Selection selection, int room)
      throws IOException {
    Open open =
        shard.withEngine(
            engine -> wholeSlots(engine, slots, selection, room, shard.history().lastStamp()));
    return new Open(
        shard.history().visits().amendOpen(selection, open.visits()), open.endSlot(), open.stamp());
  }

  /// The open visits of as many whole slots as fit in `room`, and of one slot at least.
  private static Open wholeSlots(
      Engine engine, SlotRange slots, Selection selection, int room, long stamp) {
    Long afterHash = slots.from() == 0 ? null : ((long) slots.from() << 48) - 1;
    for (int devices = room + 1; ; devices *= 2) {
      List<OpenEpisode> found =
          engine
              .queries()
              .openEpisodes(
                  selection.operator(), selection.zone(), selection.device(), afterHash, devices);
      boolean all = found.stream().map(OpenEpisode::device).distinct().count() < devices;
      int endSlot =
          found.size() <= room
              ? slots.to()
              : Math.min(
                  slots.to(), Math.max(slotOf(found.get(room)), slotOf(found.getFirst()) + 1));
      if (all || slotOf(found.getLast()) >= endSlot) {
        return new Open(
            found.stream()
                .filter(episode -> slotOf(episode) < endSlot)
                .map(VisitSteps::visit)
                .toList(),
            endSlot,
            stamp);
      }
    }
  }

  private static int slotOf(OpenEpisode episode) {
    return DeviceKey.slot(episode.deviceHash());
  }

  private static Visit visit(OpenEpisode open) {
    return new Visit(
        open.device(),
        open.zone(),
        open.revision(),
        open.episode(),
        open.enteredAtMillis(),
        null,
        open.lastInsideAtMillis(),
        open.unobservedMillis(),
        0,
        false);
  }

  private static Walk.@Nullable Leg rest(SlotRange slots, Open open) {
    return open.endSlot() == slots.to()
        ? null
        : leg(new SlotRange(open.endSlot(), slots.to()), AlertPlace.after(open.stamp()));
  }

  private static Walk.Leg leg(SlotRange slots, AlertPlace place) {
    var out = new ByteWriter();
    place.writeTo(out);
    return new Walk.Leg(slots, out.toByteArray());
  }
}
