package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.sequence.Run;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The likeliest places for a few held runs: ahead of the front, in a hole of the past, or nowhere.
/// Runs that go on from each other are put in together where that [Costs] least, and each run then
/// moves for as long as that lowers the sum.
final class Placement {
  private static final int PASSES = 2;

  /// More runs than this are garbled, and their distances take long and say little.
  private static final int MOST_WITH_DETOURS = 8;

  private static final byte UNKNOWN = Byte.MIN_VALUE;

  /// Room between two judged runs, before the first or after the last.
  static final class Slot {
    final @Nullable Run before;
    final @Nullable Run after;
    final List<Run> runs = new ArrayList<>();

    Slot(@Nullable Run before, @Nullable Run after) {
      this.before = before;
      this.after = after;
    }

    @Nullable Run before(Run run) {
      return at(runs.indexOf(run) - 1);
    }

    @Nullable Run after(Run run) {
      return at(runs.indexOf(run) + 1);
    }

    /// Whether a run was found to lead, by way of those after it, up to the end of a hole.
    boolean isFoundUpToEnd(Run run) {
      for (int i = runs.indexOf(run); i < runs.size(); i++) {
        Run next = at(i + 1);
        if (before == null || next == null || !next.isFoundAfter(runs.get(i))) {
          return false;
        }
      }
      return true;
    }

    private @Nullable Run at(int index) {
      return index < 0 ? before : index < runs.size() ? runs.get(index) : after;
    }
  }

  private final Costs costs;
  final List<Slot> slots;
  private List<Run> placed = List.of();

  /// Whether every run has to go into a slot.
  private final boolean forced;

  /// Those that are copies, or wild.
  final List<Run> aside = new ArrayList<>();

  /// All runs, each at its [Run#number].
  private final List<Run> numbered = new ArrayList<>();

  /// The costs so far, by the numbers of two runs.
  private byte[] known = {};

  /// The same for the ways between them.
  private float[] knownWays = {};

  /// How many costs were looked at.
  int work;

  /// Of two slots that do equally well, the earlier is taken.
  private Placement(Costs costs, List<Slot> slots, boolean forced) {
    this.costs = costs;
    this.slots = slots;
    this.forced = forced;
  }

  /// Fills the slots with runs, which are given in the order of their times.
  static Placement of(List<Run> runs, List<Slot> slots, Costs costs) {
    return new Placement(costs, slots, false).place(runs);
  }

  /// The order of runs that all belong between two others.
  static List<Run> between(@Nullable Run before, List<Run> runs, Run after, Costs costs) {
    Slot slot = new Slot(before, after);
    new Placement(costs, List.of(slot), true).place(runs);
    return slot.runs;
  }

  /// Runs with no fix say too little to move any other, and go in last.
  private Placement place(List<Run> runs) {
    placed = runs;
    numberAll();
    if (runs.size() == 1) {
      insert(runs);
      return this;
    }
    arrange(runs.stream().filter(run -> !run.isBlind()).toList());
    runs.stream().filter(Run::isBlind).forEach(run -> insert(List.of(run)));
    return this;
  }

  private void arrange(List<Run> runs) {
    List<List<Run>> found = foundAmong(runs);
    List<List<Run>> strands = strandsOf(found);
    strands.sort(Comparator.comparingLong(strand -> -positions(strand)));
    strands.forEach(this::insert);
    boolean moved = runs.size() > 1;
    for (int pass = 0; moved && pass < PASSES; pass++) {
      List<List<Run>> before = arrangement();
      for (List<Run> strand : strands) {
        if (strand.size() > 1) {
          move(strand);
        }
      }
      found.forEach(this::move);
      moved = !arrangement().equals(before);
    }
    if (!forced) {
      slots.forEach(this::weed);
    }
  }

  /// Sets aside the runs that were at the very end, until others were put after them.
  private void weed(Slot slot) {
    for (int index = slot.runs.size() - 2; slot.after == null && index >= 0; index--) {
      Run run = slot.runs.remove(index);
      if (mayGo(slot, index, List.of(run), costAt(slot, index, List.of(run)))) {
        slot.runs.add(index, run);
      } else {
        aside.add(run);
      }
    }
  }

  private List<List<Run>> arrangement() {
    return slots.stream().map(slot -> List.copyOf(slot.runs)).toList();
  }

  /// Groups the runs that were found to follow each other. They stay together.
  private static List<List<Run>> foundAmong(List<Run> runs) {
    List<List<Run>> groups = new ArrayList<>();
    runs.forEach(run -> groups.add(new ArrayList<>(List.of(run))));
    for (int i = groups.size() - 1; i >= 0; i--) {
      for (int k = 0; k < groups.size(); k++) {
        if (k != i && groups.get(i).getFirst().isFoundAfter(groups.get(k).getLast())) {
          groups.get(k).addAll(groups.get(i));
          groups.remove(i);
          break;
        }
      }
    }
    return groups;
  }

  private List<List<Run>> strandsOf(List<List<Run>> groups) {
    List<List<Run>> strands = new ArrayList<>();
    for (List<Run> group : groups) {
      Run run = group.getFirst();
      List<Run> best = null;
      int least = Costs.SMALL_GAP + 1;
      for (List<Run> strand : strands) {
        int cost = cost(strand.getLast(), run);
        if (cost < least && way(strand.getLast(), run) <= Costs.LARGE_GAP) {
          best = strand;
          least = cost;
        }
      }
      if (best == null) {
        best = new ArrayList<>();
        strands.add(best);
      }
      best.addAll(group);
    }
    return strands;
  }

  private void move(List<Run> strand) {
    aside.removeAll(strand);
    slots.forEach(slot -> slot.runs.removeAll(strand));
    insert(strand);
  }

  private void insert(List<Run> strand) {
    boolean seen = !forced && areSeen(strand);
    double least =
        seen ? strand.stream().mapToInt(costs::asCopy).max().orElseThrow() : Integer.MAX_VALUE;
    Slot best = null;
    int bestIndex = 0;
    for (Slot slot : slots) {
      for (int index = 0; index <= slot.runs.size(); index++) {
        int cost = costAt(slot, index, strand);
        double whole = cost + detour(slot.at(index - 1), strand, slot.at(index));
        if (whole < least && (forced || mayGo(slot, index, strand, cost))) {
          least = whole;
          best = slot;
          bestIndex = index;
        }
      }
    }
    (best == null ? aside : best.runs).addAll(best == null ? aside.size() : bestIndex, strand);
  }

  /// What it costs that the way between two runs leads through others. It can be a saving.
  private double detour(@Nullable Run before, List<Run> strand, @Nullable Run after) {
    if (placed.size() > MOST_WITH_DETOURS
        || !Run.isKnown(strand.getFirst().fromPlace)
        || !Run.isKnown(strand.getLast().toPlace)
        || (before != null && !Run.isKnown(before.toPlace))) {
      return 0;
    }
    return way(before, strand.getFirst()) + way(strand.getLast(), after) - way(before, after);
  }

  /// Anything may wait at the very end, where it holds up nothing else.
  private boolean mayGo(Slot slot, int index, List<Run> strand, int cost) {
    Run before = slot.at(index - 1);
    Run after = slot.at(index);
    if (areSeen(strand) && strand.stream().noneMatch(costs::isCurrent)) {
      return (before != null && cost(before, strand.getFirst()) == 0)
          || (after != null && cost(strand.getLast(), after) == 0);
    }
    if (before != null && after != null && costs.breaksCount(before, strand.getFirst(), after)) {
      return false;
    }
    int most = Costs.mostToInsert(positions(strand));
    return after == null
        || cost <= (slot.after == null ? most : 2 * most)
        || (before != null
            && (countsOn(before, strand.getFirst())
                || (slot.after == null && costs.goesOn(before, strand.getFirst()))))
        || (slot.after == null && costs.isAmidRestart(before, strand.getFirst(), after))
        || (slot.after == null && costs.keepsPace(strand.getLast(), after))
        || (slot.after == null && leadsUpTo(strand.getLast(), after))
        || countsOn(strand.getLast(), after);
  }

  /// Whether a run ends one step before another, by their clock and their places.
  private boolean leadsUpTo(Run run, Run after) {
    return costs.rhythm().rules().has(Provision.A_STEP_BEFORE_A_RUN_IS_NOT_WILD)
        && Trail.isNextStep(run, after, costs.rhythm());
  }

  private boolean countsOn(Run before, Run after) {
    return after.isFoundAfter(before)
        || Costs.isNextNumber(costs.rhythm().link(before, after), before, after)
        || Trail.ties(before, after, costs.rhythm());
  }

  private int costAt(Slot slot, int index, List<Run> strand) {
    Run before = slot.at(index - 1);
    Run after = slot.at(index);
    int cost =
        cost(before, strand.getFirst()) + cost(strand.getLast(), after) - cost(before, after);
    if (strand.getFirst().isBlind()
        && before != null
        && after != null
        && costs.liesBetween(before, strand.getFirst(), after)) {
      cost = Math.min(cost, Costs.LARGE_GAP);
    }
    if (strand.size() == 1 && costs.isTheOneMissing(before, strand.getFirst(), after)) {
      cost = Math.min(cost, 0);
    }
    if (slot.after == null
        || forced
        || (before != null
            && slot.before != null
            && requireNonNull(after).isFoundAfter(strand.getLast())
            && strand.getFirst().isFoundAfter(before))) {
      return cost;
    }
    int live = 0;
    for (int i = 0; i < strand.size(); i++) {
      live =
          Math.max(
              live,
              costs.inThePast(
                  i == 0 ? before : strand.get(i - 1), strand.get(i), requireNonNull(after)));
    }
    // A live run gains nothing from others that are put before the very first with it.
    for (Run run : slot.before == null ? strand : List.<Run>of()) {
      if (!run.byTime && costs.isCurrent(run)) {
        live = Math.max(live, costs.inThePast(null, run, slot.after));
      }
    }
    cost += live + costs.beyondHole(slot.before, strand.getLast(), slot.after);
    cost += costs.asNextTrip(strand.getFirst());
    return slot.before == null ? cost + costs.beforeFirst(strand.getFirst(), slot.after) : cost;
  }

  /// The runs that were put into a slot, without those that it had.
  List<Run> placedIn(Slot slot) {
    return slot.runs.stream().filter(placed::contains).toList();
  }

  /// Whether any run is ahead of the front.
  boolean hasAhead() {
    return slots.getLast().after == null && !slots.getLast().runs.isEmpty();
  }

  /// What a run would add to the cost of the slot that it is in, if no other had been put there.
  int costOf(Slot slot, Run run) {
    Slot alone = new Slot(slot.before, slot.after);
    slot.runs.stream()
        .filter(other -> other == run || !placed.contains(other))
        .forEach(alone.runs::add);
    int index = alone.runs.indexOf(run);
    alone.runs.remove(index);
    return costAt(alone, index, List.of(run));
  }

  private int cost(@Nullable Run before, @Nullable Run after) {
    if (before == null || after == null) {
      return 0;
    }
    int pair = before.number * numbered.size() + after.number;
    if (known[pair] == UNKNOWN) {
      known[pair] = (byte) costs.between(before, after);
    }
    work++;
    return known[pair];
  }

  private double way(@Nullable Run before, @Nullable Run after) {
    if (before == null || after == null) {
      return 0;
    }
    int pair = before.number * numbered.size() + after.number;
    if (knownWays[pair] == UNKNOWN) {
      knownWays[pair] = (float) costs.ofWay(before, after);
    }
    return knownWays[pair];
  }

  private void numberAll() {
    placed.forEach(this::number);
    for (Slot slot : slots) {
      number(slot.before);
      slot.runs.forEach(this::number);
      number(slot.after);
    }
    known = new byte[numbered.size() * numbered.size()];
    Arrays.fill(known, UNKNOWN);
    knownWays = new float[known.length];
    Arrays.fill(knownWays, UNKNOWN);
  }

  private void number(@Nullable Run run) {
    if (run != null && (run.number >= numbered.size() || numbered.get(run.number) != run)) {
      run.number = numbered.size();
      numbered.add(run);
    }
  }

  private static int positions(List<Run> strand) {
    long positions = 0;
    for (Run run : strand) {
      positions += run.size;
    }
    return (int) Math.min(Integer.MAX_VALUE, positions);
  }

  private static boolean areSeen(List<Run> strand) {
    for (Run run : strand) {
      if (!run.seen) {
        return false;
      }
    }
    return true;
  }
}
