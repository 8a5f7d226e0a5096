package dev.waypost.cluster.doubt;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.peer.Address;
import java.util.Optional;

/// The clusters that have a member at the address of the node that founded this one alone. That
/// node may be their member with an empty disk, so the positions sent here may be theirs. None are
/// taken until an administrator says otherwise.
public record FirstClusters(Control control) implements Doubts.Source {
  /// By the other cluster's id.
  private static final Table<Call> TABLE = new Table<>("first-clusters", Call.class);

  private record Call(Address from, Address founder, boolean confirmed) {}

  public void onCall(String clusterId, Address from, Address founder) {
    if (control.view().get(TABLE, clusterId).isEmpty()) {
      control.update(
          TABLE, clusterId, old -> old.or(() -> Optional.of(new Call(from, founder, false))));
    }
  }

  public static boolean anyUnconfirmedIn(ControlView view) {
    return unconfirmedIn(view).isPresent();
  }

  public static HeldBackException refusal() {
    return new HeldBackException(
        "this cluster may have been founded by mistake, and takes no positions", Doubt.APART);
  }

  private static Optional<Call> unconfirmedIn(ControlView view) {
    for (Call call : view.list(TABLE).values()) {
      if (!call.confirmed) {
        return Optional.of(call);
      }
    }
    return Optional.empty();
  }

  @Override
  public Optional<String> reason() {
    return unconfirmedIn(control.view())
        .map(
            call ->
                ("Positions are refused, since the node at %s founded this cluster while the cluster"
                        + " of %s had a member there. If that member only lost its disk, export what"
                        + " was sent here, and start these nodes again with empty folders and --join"
                        + " %2$s. Otherwise confirm that the two clusters are meant to be apart.")
                    .formatted(call.founder, call.from));
  }

  @Override
  public void confirm() {
    control
        .view()
        .list(TABLE)
        .forEach((id, call) -> control.put(TABLE, id, new Call(call.from, call.founder, true)));
  }
}
