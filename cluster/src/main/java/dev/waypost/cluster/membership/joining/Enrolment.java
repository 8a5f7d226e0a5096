package dev.waypost.cluster.membership.joining;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.identity.Identity;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps this node's row in the table of members, and notices when it has been removed.
public final class Enrolment {
  private static final Logger LOG = LoggerFactory.getLogger(Enrolment.class);

  /// The members that are leaving only because a new node has their address, and their states
  /// before.
  public static final Table<Member.State> REPLACED = new Table<>("replaced", Member.State.class);

  private final Identity identity;
  private final Control control;
  private final NodeConfig config;
  private final BooleanSupplier rescuing;
  private final CompletableFuture<Void> removed = new CompletableFuture<>();

  /// Two nodes that were given one address must not take it from each other for ever.
  private boolean hasComeBack;

  public Enrolment(
      Identity identity, Control control, NodeConfig config, BooleanSupplier rescuing) {
    this.rescuing = rescuing;
    this.identity = identity;
    this.control = control;
    this.config = config;
  }

  public CompletableFuture<Void> removed() {
    return removed;
  }

  public void runOnce() throws IOException {
    ControlView view = control.view();
    Optional<Member> row = view.member(identity.id());
    long admittedAt = identity.admittedAt();
    if (removed.isDone() || view.version() < admittedAt) {
      return;
    }
    if (row.isEmpty() && admittedAt > 0) {
      // A node that was silent for a moment is forgotten without being asked.
      if (!rescuing.getAsBoolean()) {
        // Started again, it joins like any new node.
        identity.setAdmittedAt(0);
        removed.complete(null);
      }
      return;
    }
    String key = identity.id().text();
    Optional<Member.State> former =
        view.get(REPLACED, key)
            .filter(_ -> !hasComeBack && !NeighbourCalls.isBarred(view, identity.id()));
    Member.State state = former.or(() -> row.map(Member::state)).orElse(Member.State.ACTIVE);
    Member self = new Member(identity.id(), config.advertise(), config.rack(), state);
    if (!row.equals(Optional.of(self))) {
      boolean enrolled = enrol(view, self, row.isEmpty() || former.isPresent());
      hasComeBack |= enrolled && former.isPresent();
    } else if (admittedAt == 0) {
      identity.setAdmittedAt(view.version());
    }
  }

  /// A new node at a member's address shows that the member is gone, so nobody waits for it. If it
  /// turns up after all, it is as good as new itself.
  private boolean enrol(ControlView stale, Member self, boolean isNew) {
    ControlView view = control.refresh();
    String key = self.id().text();
    Change change = new Change().ifUnchanged(stale, Member.TABLE, key).put(Member.TABLE, key, self);
    change.delete(REPLACED, key);
    for (Member other : view.members()) {
      String otherKey = other.id().text();
      if (isNew
          && !otherKey.equals(key)
          && other.address().equals(self.address())
          && other.state() != Member.State.LEAVING) {
        change
            .ifUnchanged(view, Member.TABLE, otherKey)
            .put(Member.TABLE, otherKey, other.withState(Member.State.LEAVING))
            .put(REPLACED, otherKey, other.state());
      }
    }
    boolean enrolled = control.commit(change);
    if (enrolled) {
      LOG.info("Joined the cluster as {} at {}", self.id(), self.address());
    }
    return enrolled;
  }
}
