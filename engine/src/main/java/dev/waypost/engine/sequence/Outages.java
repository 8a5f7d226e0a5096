package dev.waypost.engine.sequence;

import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.storage.ZoneNotes;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.FilterState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The outages of one device that a late backlog may still fill, and the zones that it has been in
/// since they began.
///
/// Most never get a backlog, and a tracker that keeps none leaves one in every tunnel. So an outage
/// is an object only while it is new or once its backlog starts. In between it is dormant: about
/// two hundred bytes, which snapshots share.
public final class Outages {
  private static final int REMEMBERED = 256;

  /// As many as the track filter waits for.
  public static final int FOLLOWING = 4;

  /// More than [#FOLLOWING] are fresh only if unusable positions lie between them.
  private static final int MOST_FRESH = 16;

  private record Dormant(int serial, long expiresAt, byte[] bytes) {
    static Dormant of(Outage outage) {
      StateWriter out = new StateWriter();
      outage.writeTo(out);
      return new Dormant(outage.serial, outage.expiresAt, out.bytes.toByteArray());
    }

    Outage wake() {
      return Outage.readFrom(StateReader.of(bytes));
    }
  }

  /// Those whose backlog has begun to come, oldest first.
  public final List<Outage> active = new ArrayList<>(0);

  /// The newest, until the positions that follow each have come, oldest first.
  private final List<Outage> fresh = new ArrayList<>(0);

  /// The rest, oldest first.
  private final List<Dormant> dormant = new ArrayList<>(0);

  /// For each zone, the last outage since whose start the device has had an episode there.
  public ZoneNotes visitedSince = new ZoneNotes(1);

  /// For each zone, the number of the revision that its last late visit ended under.
  public final ZoneNotes lateRevisions = new ZoneNotes(1);

  /// For each zone, the exit of its last late visit.
  public final ZoneNotes lateExits = new ZoneNotes(3);

  /// The same as earlier releases kept them, for each backlog apart.
  public final List<ZoneNotes> earlierExits = new ArrayList<>(0);

  /// What a straggler of the newest small gaps would be judged with.
  public @Nullable Retrace retrace;

  private int serials;

  /// Whether some backlog is yet to be looked through, and the earliest deadline. See [#refresh].
  public boolean unread;

  public long deadline;

  public int lastSerial() {
    return serials;
  }

  public void add(Outage outage) {
    if (fresh.size() == MOST_FRESH) {
      retireOldestFresh();
    }
    serials = outage.serial;
    fresh.add(outage);
    refresh();
  }

  /// For those of an earlier release, once they have been added.
  public void goOnFrom(int lastSerial, boolean lastIsFresh) {
    serials = lastSerial;
    while (fresh.size() > (lastIsFresh ? 1 : 0)) {
      retireOldestFresh();
    }
    retireFollowed();
    refresh();
  }

  /// About how many are remembered.
  public int count() {
    return fresh.size() + dormant.size() + active.size();
  }

  public boolean isEmpty() {
    return fresh.isEmpty() && dormant.isEmpty() && active.isEmpty() && retrace == null;
  }

  /// Notes a usable position that has been taken in sequence. The first may end a visit in the
  /// backlog.
  public void follow(Fix fix) {
    for (int i = 0; i < fresh.size(); i++) {
      Outage outage = fresh.get(i);
      if (outage.following.isEmpty()) {
        readAgain(outage);
      }
      outage.following.add(fix.copy());
    }
    retireFollowed();
  }

  /// Whether more may yet come of [Outage#following].
  public boolean awaitsFollowing(Outage outage) {
    return fresh.contains(outage);
  }

  /// Whether any has something to do with the device's next position.
  public boolean isWatched() {
    return retrace != null || hasFresh() || hasWork();
  }

  /// Whether that is only to keep it, in the [#retrace] or as one of [Outage#following].
  public boolean onlyKeepsPositions() {
    return (retrace == null ? hasFresh() : retrace.straggler == null) && !hasWork();
  }

  /// Whether any still awaits the positions that follow it.
  public boolean hasFresh() {
    return !fresh.isEmpty();
  }

  public int countFresh() {
    return fresh.size();
  }

  private boolean hasWork() {
    boolean watched = false;
    for (int i = 0; i < active.size(); i++) {
      watched |= active.get(i).hasUnread() || active.get(i).awaitsDevice();
    }
    return watched;
  }

  private void retireFollowed() {
    while (!fresh.isEmpty() && fresh.getFirst().following.size() >= FOLLOWING) {
      retireOldestFresh();
    }
  }

  private void retireOldestFresh() {
    Outage outage = fresh.removeFirst();
    if (!active.contains(outage)) {
      if (dormant.size() == REMEMBERED) {
        // Not simply the oldest, or a minute of small gaps would push out a day's outages.
        dormant.remove(Collections.min(dormant, Comparator.comparingLong(Dormant::expiresAt)));
      }
      dormant.add(Dormant.of(outage));
    }
  }

  /// The filter's state at the start of the last outage that began before a time.
  public @Nullable FilterState filterBefore(long millis) {
    Predicate<Outage> isBefore = each -> each.previous != null && each.previous.timeMillis < millis;
    return Stream.concat(
            Stream.concat(active.stream(), fresh.stream()).filter(isBefore),
            dormant.reversed().stream().map(Dormant::wake).filter(isBefore).limit(1))
        .max(Comparator.comparingInt(each -> each.serial))
        .map(Outage::filter)
        .orElse(null);
  }

  /// Copies of those whose backlog has yet to begin, or the outages themselves. Not to be changed.
  public Stream<Outage> idle() {
    return Stream.concat(
        dormant.stream().map(Dormant::wake), fresh.stream().filter(each -> !active.contains(each)));
  }

  /// Whether an outage is remembered.
  public boolean has(int serial) {
    return find(serial) != null || dormantAt(serial) >= 0;
  }

  private @Nullable Outage find(int serial) {
    Outage outage = find(active, serial);
    return outage == null ? find(fresh, serial) : outage;
  }

  private static @Nullable Outage find(List<Outage> outages, int serial) {
    for (Outage outage : outages) {
      if (outage.serial == serial) {
        return outage;
      }
    }
    return null;
  }

  private int dormantAt(int serial) {
    // Serials mostly follow each other.
    int guess = dormant.isEmpty() ? -1 : dormant.size() - 1 - (dormant.getLast().serial - serial);
    if (guess >= 0 && guess < dormant.size() && dormant.get(guess).serial == serial) {
      return guess;
    }
    return Collections.binarySearch(
        dormant, new Dormant(serial, 0, new byte[0]), Comparator.comparingInt(Dormant::serial));
  }

  /// An outage, if it is remembered, which is [#active] from then on.
  public @Nullable Outage activate(int serial) {
    Outage outage = find(serial);
    int index = outage == null ? dormantAt(serial) : -1;
    if (index >= 0) {
      outage = dormant.remove(index).wake();
    }
    if (outage != null && !active.contains(outage)) {
      addActive(outage);
    }
    return outage;
  }

  public void addActive(Outage outage) {
    active.add(outage);
    active.sort(Comparator.comparingInt(each -> each.serial));
  }

  /// Forgets an active outage.
  public void forget(Outage outage) {
    active.remove(outage);
    fresh.remove(outage);
  }

  /// Forgets one that is not active, if it would be by then. Returns whether it did.
  public boolean forgetIfOverBy(int serial, long clock) {
    return fresh.removeIf(each -> each.serial == serial && each.expiresAt <= clock)
        || dormant.removeIf(each -> each.serial == serial && each.expiresAt <= clock);
  }

  /// Forgets some that are not being read, and has the rest looked at soon.
  public void forgetIf(Predicate<Outage> unwanted) {
    active.removeIf(unwanted);
    dormant.removeIf(each -> unwanted.test(each.wake()));
    fresh.removeIf(unwanted);
    deadline = Limits.LONG_AGO;
  }

  /// Forgets the outages with no backlog whose day is over, and the episodes that matter to none.
  public void expire(long now) {
    dormant.removeIf(each -> each.expiresAt <= now);
    fresh.removeIf(each -> each.expiresAt <= now && !active.contains(each));
    int oldest =
        Math.min(
            active.isEmpty() ? serials : active.getFirst().serial,
            dormant.isEmpty() ? serials : dormant.getFirst().serial);
    visitedSince.forgetBelow(fresh.isEmpty() ? oldest : Math.min(oldest, fresh.getFirst().serial));

    refresh();
  }

  /// Notes an episode that began or ended after every outage so far.
  public void visited(int zone, @Nullable Spill spill) {
    visitedSince.put(zone, spill, serials);
  }

  /// Forgets every outage, so that their backlogs can only be counted as late.
  public void forgetAll() {
    active.clear();
    fresh.clear();
    dormant.clear();
    visitedSince = new ZoneNotes(1);

    unread = false;
    deadline = Limits.LONG_AGO;
  }

  /// Notes an episode during an outage, and so since the start of every earlier one.
  public void visitedDuring(Outage outage, int zone, @Nullable Spill spill) {
    if (outage.serial - 1 > visitedSince.first(zone)) {
      visitedSince.put(zone, spill, outage.serial - 1);
    }
  }

  /// The exit of a zone's last late visit, or [Mark#ORIGIN].
  public Mark lastLateExit(int zone) {
    Mark last = Mark.ofNote(lateExits.get(zone));
    for (ZoneNotes notes : earlierExits) {
      Mark exit = Mark.ofNote(notes.get(zone));
      last = exit.compareTo(last) > 0 ? exit : last;
    }
    return last;
  }

  public boolean hasVisitedSince(Outage outage, int zone) {
    return visitedSince.first(zone) >= outage.serial;
  }

  /// The outage whose backlog has been looked through in part, if any.
  public @Nullable Outage beingRead() {
    for (int i = 0; i < active.size(); i++) {
      if (active.get(i).reading != null) {
        return active.get(i);
      }
    }
    return null;
  }

  /// Has a backlog that was looked through already be looked through again, once [#takeUpRereading]
  /// is called. Alerts are also logged where a device's waits are not counted afresh.
  public void readAgain(Outage outage) {
    if (!outage.late.isEmpty() && !outage.hasUnread()) {
      outage.firstUnreadAt = outage.lastUnreadAt - Limits.LONGEST_WAIT_MILLIS;
    }
  }

  public void takeUpRereading() {
    for (int i = 0; !unread && i < active.size(); i++) {
      if (active.get(i).hasUnread()) {
        refresh();
      }
    }
  }

  /// Gives its zones other handles, and forgets those whose handle is negative.
  ///
  /// @param rest does the same for the outset of an outage
  public void renumber(IntUnaryOperator zones, Spill spill, Consumer<Outage> rest) {
    active.forEach(rest);
    for (Outage outage : active) {
      outage.openEnds.replaceAll(
          end -> end.zone() < 0 ? end : end.in(zones.applyAsInt(end.zone())));
      if (outage.inquiry != null) {
        outage.inquiry.answers.renumber(zones, spill);
      }
    }
    fresh.stream().filter(each -> !active.contains(each)).forEach(rest);
    dormant.replaceAll(
        each -> {
          Outage outage = each.wake();
          rest.accept(outage);
          return Dormant.of(outage);
        });
    Stream.of(List.of(visitedSince, lateRevisions, lateExits), earlierExits)
        .flatMap(Collection::stream)
        .forEach(notes -> notes.renumber(zones, spill));
  }

  /// The positions of all its late backlogs, read or not.
  public int latePositions() {
    int kept = 0;
    for (Outage outage : active) {
      kept += outage.late.positions();
    }
    return kept;
  }

  /// Those of backlogs that are yet to be read. The others are kept only in case more comes.
  public int heldPositions() {
    int held = 0;
    for (Outage outage : active) {
      held += outage.hasUnread() ? outage.late.positions() : 0;
    }
    return held;
  }

  /// Reads what lies so many references away. See `ReadAhead`.
  public long touch(int depth) {
    if (depth == 0) {
      return deadline;
    }
    long read = retrace == null ? 0 : retrace.touch(depth - 1);
    if (depth == 1) {
      return read + fresh.size() + active.size();
    }
    if (fresh.isEmpty()) {
      return read;
    }
    return read + (depth == 2 ? fresh.getLast().lastUnreadAt : fresh.getLast().following.size());
  }

  /// An estimate.
  public long heapBytes() {
    long bytes =
        300L + visitedSince.heapBytes() + lateRevisions.heapBytes() + lateExits.heapBytes();
    for (int i = 0; i < dormant.size(); i++) {
      bytes += 60 + dormant.get(i).bytes.length;
    }
    for (Outage outage : active) {
      bytes += outage.heapBytes();
    }
    for (Outage outage : fresh) {
      bytes += outage.heapBytes();
    }
    return bytes + (retrace == null ? 0 : retrace.heapBytes());
  }

  /// To be called after any change to an outage.
  public void refresh() {
    unread = false;
    deadline = Limits.NEVER;
    for (Outage outage : fresh) {
      deadline = Math.min(deadline, outage.deadline());
    }
    for (Dormant each : dormant) {
      deadline = Math.min(deadline, each.expiresAt);
    }
    for (Outage outage : active) {
      unread |= outage.hasUnread();
      deadline = Math.min(deadline, outage.deadline());
    }
  }

  public void writeTo(StateWriter out) {
    out.bytes.varint(serials).bool(unread).signed(deadline);
    out.each(
        dormant, each -> out.bytes.varint(each.serial).signed(each.expiresAt).blob(each.bytes));
    visitedSince.writeTo(out, true);
    lateRevisions.writeTo(out, true);
    lateExits.writeTo(out, true);
    out.each(earlierExits, notes -> notes.writeTo(out, true));
    out.each(active, outage -> outage.writeTo(out));
    out.optional(retrace, each -> each.writeTo(out.bytes));
    out.each(
        fresh,
        outage -> {
          int activeAt = active.indexOf(outage);
          out.bytes.signed(activeAt);
          if (activeAt < 0) {
            outage.writeTo(out);
          }
        });
  }

  public static Outages readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    Outages outages = new Outages();
    outages.serials = bytes.count();
    outages.unread = bytes.bool();
    outages.deadline = bytes.signed();
    in.each(() -> outages.dormant.add(new Dormant(bytes.count(), bytes.signed(), bytes.blob())));
    outages.visitedSince.readFrom(in, true);
    outages.lateRevisions.readFrom(in, true);
    outages.lateExits.readFrom(in, true);
    in.each(
        () -> {
          outages.earlierExits.add(new ZoneNotes(3));
          outages.earlierExits.getLast().readFrom(in, true);
        });
    in.each(() -> outages.active.add(Outage.readFrom(in)));
    outages.retrace = in.optional(() -> Retrace.readFrom(bytes));
    in.each(
        () -> {
          int activeAt = (int) bytes.signed();
          outages.fresh.add(activeAt < 0 ? Outage.readFrom(in) : outages.active.get(activeAt));
        });
    return outages;
  }
}
