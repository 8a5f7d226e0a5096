package dev.waypost.cluster.query;

import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Selection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Pages through a query shard by shard, in slot order. What is left to do is a few [Leg]s, which
/// is also what the page's cursor holds. If a shard splits meanwhile, both halves go on from the
/// place that the whole had reached.
final class Walk {
  /// The most shards that are asked before their turn.
  private static final int SHARDS_AHEAD = 32;

  /// Slots still to be read from a place, in the query's own encoding. An empty place is the start.
  record Leg(SlotRange slots, byte[] place) {
    void writeTo(ByteWriter out) {
      slots.writeTo(out);
      out.blob(place);
    }

    static Leg readFrom(ByteReader in) {
      return new Leg(SlotRange.readFrom(in), in.blob());
    }
  }

  /// Which devices a walk through their places is for: those in any of the boxes, and after a hash.
  record Area(List<Bounds> boxes, @Nullable Long afterHash) {}

  /// @param packs whether visits may come packed. Release 0.5.0 neither asks for that nor does it
  record Question(
      Selection selection,
      @Nullable Area area,
      SlotRange slots,
      byte[] place,
      int limit,
      boolean packs) {
    Question(Selection selection, @Nullable Area area, SlotRange slots, byte[] place, int limit) {
      this(selection, area, slots, place, limit, true);
    }

    /// The first of the slots asked about, as far as this shard has them.
    SlotRange slotsAt(Shard shard) {
      return slots.endingBy(shard.slots().to());
    }
  }

  /// A shard's answer.
  interface Step {
    int count();

    /// What is left of the slots that it answered for, or null.
    @Nullable Leg rest();
  }

  private Walk() {}

  /// The steps that fill one page. `cursor` is null for the first.
  static <S extends Step> Page<List<S>> page(
      Scatter scatter,
      Method<Question, S> method,
      Tokens tokens,
      Selection selection,
      @Nullable String cursor,
      int limit) {
    return page(scatter, method, tokens, selection, slotsOf(selection), cursor, limit);
  }

  /// The same, for the devices in some slots.
  static <S extends Step> Page<List<S>> page(
      Scatter scatter,
      Method<Question, S> method,
      Tokens tokens,
      Selection selection,
      SlotRange slots,
      @Nullable String cursor,
      int limit) {
    Deque<Leg> legs =
        cursor == null
            ? new ArrayDeque<>(List.of(new Leg(slots, new byte[0])))
            : tokens.read(cursor, Walk::readLegs);
    List<S> steps = steps(scatter, method, selection, null, legs, limit);
    return new Page<>(
        steps, legs.isEmpty() ? null : tokens.write(out -> legs.forEach(leg -> leg.writeTo(out))));
  }

  /// The steps that fill one page, after which `legs` has what is left.
  static <S extends Step> List<S> steps(
      Scatter scatter,
      Method<Question, S> method,
      Selection selection,
      @Nullable Area area,
      Deque<Leg> legs,
      int limit) {
    List<S> steps = new ArrayList<>();
    Map<Integer, Supplier<Scatter.Answer<S>>> ahead = new HashMap<>();
    for (int count = 0; count < limit && !legs.isEmpty(); count += steps.getLast().count()) {
      Leg leg = legs.removeFirst();
      int room = limit - count;
      if (leg.place().length == 0 && !steps.isEmpty()) {
        // Devices are spread evenly, so the shard before tells how many more will fit in the page.
        int fitting = Math.min(SHARDS_AHEAD, room / (steps.getLast().count() + 1));
        scatter.shards().ranges().stream()
            .filter(shard -> leg.slots().contains(shard.from()))
            .limit(fitting)
            .map(
                shard ->
                    new Question(
                        selection,
                        area,
                        new SlotRange(shard.from(), leg.slots().to()),
                        leg.place(),
                        room))
            .forEach(
                question ->
                    ahead.computeIfAbsent(
                        question.slots().from(), slot -> scatter.begin(slot, method, question)));
      }
      Supplier<Scatter.Answer<S>> early =
          leg.place().length == 0 ? ahead.remove(leg.slots().from()) : null;
      Scatter.Answer<S> answer = early == null ? null : early.get();
      if (answer == null || answer.value().count() > room) {
        answer =
            scatter.at(
                leg.slots().from(),
                method,
                new Question(selection, area, leg.slots(), leg.place(), room));
      }
      if (answer.slots().to() < leg.slots().to()) {
        legs.addFirst(new Leg(new SlotRange(answer.slots().to(), leg.slots().to()), leg.place()));
      }
      Leg rest = answer.value().rest();
      if (rest != null) {
        legs.addFirst(rest);
      }
      steps.add(answer.value());
    }
    return steps;
  }

  static SlotRange slotsOf(Selection selection) {
    if (selection.device() == null || selection.operator().equals(Selection.ALL_OPERATORS)) {
      return SlotRange.ALL;
    }
    int slot = DeviceKey.slot(selection.operator(), selection.device());
    return new SlotRange(slot, slot + 1);
  }

  private static Deque<Leg> readLegs(ByteReader in) {
    Deque<Leg> legs = new ArrayDeque<>();
    while (in.hasMore()) {
      legs.add(Leg.readFrom(in));
    }
    return legs;
  }
}
