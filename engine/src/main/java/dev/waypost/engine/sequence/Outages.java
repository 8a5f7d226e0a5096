package dev.waypost.engine.sequence;

import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.storage.ZoneNotes;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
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
  private static final int FOLLOWING = 4;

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

  /// The newest, until the positions that follow it have come.
  private @Nullable Outage fresh;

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
    retireFresh();
    serials = outage.serial;
    fresh = outage;
    refresh();
  }

  /// For those of an earlier release, once they have been added.
  public void goOnFrom(int lastSerial, boolean lastIsFresh) {
    serials = lastSerial;
    if (!lastIsFresh || (fresh != null && !awaitsFollowing(fresh))) {
      retireFresh();
    }
    refresh();
  }

  public boolean isEmpty() {
    return fresh == null && dormant.isEmpty() && active.isEmpty() && retrace == null;
  }

  /// Notes a usable position that has been taken in sequence. The first may end a visit in the
  /// backlog.
  public void follow(Fix fix) {
    if (fresh != null && awaitsFollowing(fresh)) {
      if (fresh.following.isEmpty()) {
        readAgain(fresh);
      }
      fresh.following.add(fix.copy());
      if (!awaitsFollowing(fresh)) {
        retireFresh();
      }
    }
  }

  /// Whether more may yet come of [Outage#following].
  public boolean awaitsFollowing(Outage outage) {
    return outage == fresh && outage.following.size() < FOLLOWING;
  }

  /// Whether the newest still needs the positions after it.
  public boolean isFollowing() {
    return fresh != null;
  }

  /// Whether any has something to do with the device's next position.
  public boolean isWatched() {
    return retrace != null || hasWork();
  }

  /// Whether that is only to add it to the [#retrace].
  public boolean isOnlyRetraced() {
    return retrace != null && retrace.straggler == null && !hasWork();
  }

  private boolean hasWork() {
    boolean watched = fresh != null;
    for (int i = 0; i < active.size(); i++) {
      watched |= active.get(i).hasUnread() || active.get(i).deferred != null;
    }
    return watched;
  }

  private void retireFresh() {
    if (fresh != null && !active.contains(fresh)) {
      if (dormant.size() == REMEMBERED) {
        dormant.removeFirst();
      }
      dormant.add(Dormant.of(fresh));
    }
    fresh = null;
  }

  /// Whether an outage is remembered.
  public boolean has(int serial) {
    return find(serial) != null || dormantAt(serial) >= 0;
  }

  private @Nullable Outage find(int serial) {
    for (Outage outage : active) {
      if (outage.serial == serial) {
        return outage;
      }
    }
    return fresh != null && fresh.serial == serial ? fresh : null;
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
    fresh = fresh == outage ? null : fresh;
  }

  /// Forgets some that are not being read, and has the rest looked at soon.
  public void forgetIf(Predicate<Outage> unwanted) {
    active.removeIf(unwanted);
    dormant.removeIf(each -> unwanted.test(each.wake()));
    fresh = fresh != null && unwanted.test(fresh) ? null : fresh;
    deadline = Limits.LONG_AGO;
  }

  /// Forgets the outages with no backlog whose day is over, and the episodes that matter to none.
  public void expire(long now) {
    dormant.removeIf(each -> each.expiresAt <= now);
    if (fresh != null && !active.contains(fresh) && fresh.expiresAt <= now) {
      fresh = null;
    }
    int oldest =
        Math.min(
            active.isEmpty() ? serials : active.getFirst().serial,
            dormant.isEmpty() ? serials : dormant.getFirst().serial);
    visitedSince.forgetBelow(oldest);

    refresh();
  }

  /// Notes an episode that began or ended after every outage so far.
  public void visited(int zone, @Nullable Spill spill) {
    visitedSince.put(zone, spill, serials);
  }

  /// Forgets every outage, so that their backlogs can only be counted as late.
  public void forgetAll() {
    active.clear();
    fresh = null;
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
    if (!unread && !active.isEmpty() && active.getLast().hasUnread()) {
      refresh();
    }
  }

  /// Gives its zones other handles, and forgets those whose handle is negative.
  ///
  /// @param rest does the same for the outset of an outage
  public void renumber(IntUnaryOperator zones, Spill spill, Consumer<Outage> rest) {
    active.forEach(rest);
    for (Outage outage : active) {
      if (outage.inquiry != null) {
        outage.inquiry.answers.renumber(zones, spill);
      }
    }
    if (fresh != null && !active.contains(fresh)) {
      rest.accept(fresh);
    }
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

  public int heldPositions() {
    int held = 0;
    for (Outage outage : active) {
      held += outage.late.positions();
    }
    return held;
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
    bytes += retrace == null ? 0 : retrace.heapBytes();
    return bytes + (fresh == null ? 0 : fresh.heapBytes());
  }

  /// To be called after any change to an outage.
  public void refresh() {
    unread = false;
    deadline = fresh == null ? Limits.NEVER : fresh.deadline();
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
    boolean freshIsActive = active.contains(fresh);
    out.bytes.bool(freshIsActive);
    out.optional(freshIsActive ? null : fresh, outage -> outage.writeTo(out));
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
    boolean freshIsActive = bytes.bool();
    Outage fresh = in.optional(() -> Outage.readFrom(in));
    outages.fresh = freshIsActive ? outages.active.getLast() : fresh;
    return outages;
  }
}
