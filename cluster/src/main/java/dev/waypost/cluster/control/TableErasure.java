package dev.waypost.cluster.control;

import static dev.waypost.cluster.control.GroupPlacement.CONTROL;

import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.model.Erasure;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/// Gets an erased operator's rows out of this node's files, since its groups' rows name devices.
/// The control group's log and the mirror's file both outlast a row. Safe for any thread.
public final class TableErasure {
  private final Control control;
  private final RaftHost raft;
  private final Mirror mirror;
  private final ControlMachine machine;

  /// By order. No later entry of the log has any of its operator's rows.
  private final Map<String, Long> lastEntries = new ConcurrentHashMap<>();

  private final AtomicBoolean wantsCheckpoint = new AtomicBoolean();

  TableErasure(Control control, RaftHost raft, Mirror mirror, ControlMachine machine) {
    this.control = control;
    this.raft = raft;
    this.mirror = mirror;
    this.machine = machine;
  }

  /// Says why this node may still have rows that an erasure has deleted, and helps them go.
  public Optional<String> awaitedBy(Erasure order) throws IOException {
    if (order.device() != null) {
      return Optional.empty();
    }
    ControlView view = mirror.view();
    // The rows go before the order is saved, or after a restore before it comes into force.
    long version = view.versionOf(ErasureOrders.OPEN.name(), order.id());
    if (view.get(ErasureOrders.ALL, order.id()).isEmpty()
        || ErasureOrders.isRestored(view, order)) {
      return Optional.of("it has yet to hear of the erasure");
    }
    mirror.forgetBefore(version);
    return hasLeftTheLog(order.id(), version)
        ? Optional.empty()
        : Optional.of("its log of the control tables has yet to be trimmed");
  }

  private boolean hasLeftTheLog(String id, long version) throws IOException {
    RaftGroup group = raft.group(CONTROL);
    if (group == null) {
      return !raft.stored().contains(CONTROL);
    }
    long applied = machine.view().version() < version ? -1 : group.appliedIndex();
    if (applied < 0 || group.shedThrough(lastEntries.computeIfAbsent(id, _ -> applied))) {
      return applied >= 0;
    }
    wantsCheckpoint.set(true);
    return false;
  }

  /// To be called every second or so. The log begins a new file only at an entry.
  public void shed() {
    lastEntries.keySet().retainAll(mirror.view().list(ErasureOrders.OPEN).keySet());
    RaftGroup group = raft.group(CONTROL);
    if (wantsCheckpoint.getAndSet(false) && group != null) {
      var _ = control.commit(new Change());
      var _ = group.checkpoint();
    }
  }
}
