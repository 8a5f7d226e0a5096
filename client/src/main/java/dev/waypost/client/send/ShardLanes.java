package dev.waypost.client.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.client.WaypostException;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// One sender's lanes to one shard. All rows share one, until the shard refuses an operator's.
/// Those then wait in a lane apart, with all that the operator sends after them, so the others go
/// on. A device's rows are only ever in one lane, which keeps them in order. While some rows are
/// [SetAside], all later ones follow them there.
///
/// Guarded by the sender's lock.
final class ShardLanes {
  interface Owner extends ShardLane.Owner {
    /// These go to [SendPolicy#refusedRows].
    void givenUp(List<Batch> batches, WaypostException cause);
  }

  /// If more are refused, the cause is hardly their own, and the rest wait together.
  private static final int MOST_APART = 64;

  final SlotRange slots;

  /// Whether it has ever been given a row.
  boolean used;

  private final Transport transport;
  private final SendPolicy policy;
  private final Owner owner;
  private final Window window;
  private final ShardLane shared;
  private final Map<String, ShardLane> apart = new HashMap<>();
  private @Nullable SetAside aside;

  ShardLanes(SlotRange slots, Transport transport, SendPolicy policy, Window window, Owner owner) {
    this.slots = slots;
    this.transport = transport;
    this.policy = policy;
    this.window = window;
    this.owner = owner;
    shared = new ShardLane(slots, transport, policy, window, owner, this::setApart);
  }

  /// Takes one row.
  void add(byte[] rows, int offset, int length, Receipt receipt) {
    if (aside == null) {
      laneOf(rows, offset).add(rows, offset, length, receipt);
    } else {
      aside.add(rows, offset, length, receipt);
    }
  }

  private ShardLane laneOf(byte[] rows, int offset) {
    return apart.isEmpty() ? shared : apart.getOrDefault(DeviceKey.operator(rows, offset), shared);
  }

  /// How much of the window it takes.
  long bytes() {
    return shared.bytes() + bytesApart() + (aside == null ? 0 : aside.bytes());
  }

  private long bytesApart() {
    return apart.isEmpty() ? 0 : apart.values().stream().mapToLong(ShardLane::bytes).sum();
  }

  boolean holdsAtMost(long bytes) {
    return aside == null && bytes() <= bytes;
  }

  boolean isStopped(long nowNanos) {
    return shared.isStopped(nowNanos);
  }

  /// Returns whether the shard has saved rows, and is not stopped now.
  boolean moves(long nowNanos) {
    return shared.hasSaved() && !isStopped(nowNanos);
  }

  /// Takes the rows that have yet to leave out of memory, as far as the file has room.
  void setAside() {
    aside = aside == null ? new SetAside(window.file, owner, shared.takeUnsent()) : aside;
    aside.store(true);
  }

  /// The same, for no more rows than have left the file.
  void keepAside() {
    if (aside != null) {
      aside.store(false);
    }
  }

  /// Removes the oldest batch that is set aside, if any is. It is newer than all in the lanes.
  @Nullable Batch nextAside() {
    Batch batch = aside == null ? null : aside.next();
    aside = aside == null || aside.isEmpty() ? null : aside;
    return batch;
  }

  boolean hasUnsent() {
    return aside != null
        || shared.hasUnsent()
        || apart.values().stream().anyMatch(ShardLane::hasUnsent);
  }

  boolean awaitsAnswerOrRetry() {
    return shared.awaitsAnswerOrRetry() || !apart.isEmpty();
  }

  /// As [ShardLane#advance].
  ///
  /// @param savedNanos when the sender last had any rows saved
  void advance(long nowNanos, boolean round, long savedNanos) {
    shared.advance(nowNanos, round || aside != null);
    while (aside != null && shared.wantsMore(nowNanos) && bytesApart() < window.bytes) {
      Batch batch = nextAside();
      if (batch != null) {
        batch.handTo(this::addToLanes);
        shared.advance(nowNanos, true);
      }
    }
    if (!apart.isEmpty()) {
      for (ShardLane lane : apart.values()) {
        lane.bearRefusalsFrom(savedNanos);
        lane.advance(nowNanos, round);
      }
      apart.values().removeIf(lane -> lane.isIdle(nowNanos));
    }
  }

  private void addToLanes(byte[] rows, int offset, int length, Receipt receipt) {
    var row = new PositionCursor();
    row.wrap(rows, offset, length);
    while (row.next()) {
      laneOf(rows, row.offset()).add(rows, row.offset(), row.length(), receipt);
    }
  }

  /// Fails every row.
  void fail(WaypostException cause) {
    owner.failed(drain(), cause);
    if (aside != null) {
      owner.failed(aside.abandon(), cause);
      aside = null;
    }
  }

  /// Removes and returns the lanes' unacknowledged batches, with each device's oldest first.
  List<Batch> drain() {
    List<Batch> batches = new ArrayList<>(shared.drain());
    apart.values().forEach(lane -> batches.addAll(lane.drain()));
    apart.clear();
    return batches;
  }

  private boolean setApart(Batch refused, WaypostException cause, long nowNanos) {
    String operator = cause.operator();
    if (operator == null || apart.size() == MOST_APART) {
      return false;
    }
    byte[] name = operator.getBytes(UTF_8);
    if (!refused.hasRowOf(name)) {
      return false;
    }
    List<Batch> its = new ArrayList<>();
    List<Batch> others = new ArrayList<>();
    shared.drain().forEach(batch -> batch.separate(name, its, others));
    shared.startOver(others);
    var lane =
        new ShardLane(
            slots,
            transport.apartFor(operator),
            policy,
            window,
            owner,
            (_, again, atNanos) -> giveUp(operator, again, atNanos));
    apart.put(operator, lane);
    lane.takeRefused(its, cause, nowNanos);
    return true;
  }

  /// The lane stays, or the operator's next row would cost the others a refusal.
  private boolean giveUp(String operator, WaypostException cause, long nowNanos) {
    ShardLane lane = apart.get(operator);
    if (lane == null || policy.refusedRows() == null || cause.operator() == null) {
      return false;
    }
    owner.givenUp(lane.drain(), cause);
    lane.takeRefused(List.of(), cause, nowNanos);
    return true;
  }
}
