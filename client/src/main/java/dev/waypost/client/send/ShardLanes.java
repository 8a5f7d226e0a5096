package dev.waypost.client.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.client.WaypostException;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// One sender's lanes to one shard. All rows share one, until the shard refuses an operator's.
/// Those then wait in a lane apart, with all that the operator sends after them, so the others go
/// on. A device's rows are only ever in one lane, which keeps them in order.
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
  private final ShardLane shared;
  private final Map<String, ShardLane> apart = new HashMap<>();

  ShardLanes(SlotRange slots, Transport transport, SendPolicy policy, Owner owner) {
    this.slots = slots;
    this.transport = transport;
    this.policy = policy;
    this.owner = owner;
    shared = new ShardLane(slots, transport, policy, owner, this::setApart);
  }

  /// Takes one row.
  void add(byte[] rows, int offset, int length, Receipt receipt) {
    ShardLane own = apart.isEmpty() ? null : apart.get(DeviceKey.operator(rows, offset));
    if (own == null) {
      shared.add(rows, offset, length, receipt);
    } else {
      receipt.onSetApart();
      own.add(rows, offset, length, receipt);
    }
  }

  boolean hasUnsent() {
    return shared.hasUnsent() || apart.values().stream().anyMatch(ShardLane::hasUnsent);
  }

  boolean awaitsAnswerOrRetry() {
    return shared.awaitsAnswerOrRetry() || !apart.isEmpty();
  }

  /// As [ShardLane#advance].
  ///
  /// @param savedNanos when the sender last had any rows saved
  void advance(long nowNanos, boolean round, long savedNanos) {
    shared.advance(nowNanos, round);
    if (!apart.isEmpty()) {
      for (ShardLane lane : apart.values()) {
        lane.bearRefusalsFrom(savedNanos);
        lane.advance(nowNanos, round);
      }
      apart.values().removeIf(lane -> lane.isIdle(nowNanos));
    }
  }

  /// Removes and returns every unacknowledged batch, with each device's oldest first.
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
    its.forEach(batch -> batch.receipts().forEach(Receipt::onSetApart));
    var lane =
        new ShardLane(
            slots,
            transport.apartFor(operator),
            policy,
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
