package dev.waypost.cluster.membership;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.identity.Identity;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps this node's row in the table of members, and notices when it has been removed.
final class Admission {
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

  private final Identity identity;
  private final Control control;
  private final NodeConfig config;
  private final CompletableFuture<Void> removed = new CompletableFuture<>();

  Admission(Identity identity, Control control, NodeConfig config) {
    this.identity = identity;
    this.control = control;
    this.config = config;
  }

  CompletableFuture<Void> removed() {
    return removed;
  }

  void runOnce() throws IOException {
    ControlView view = control.view();
    Optional<Member> row = view.member(identity.id());
    long admittedAt = identity.admittedAt();
    if (removed.isDone() || view.version() < admittedAt) {
      return;
    }
    if (row.isEmpty() && admittedAt > 0) {
      // Started again, it joins like any new node.
      identity.setAdmittedAt(0);
      removed.complete(null);
      return;
    }
    Member.State state = row.map(Member::state).orElse(Member.State.ACTIVE);
    Member self = new Member(identity.id(), config.advertise(), config.rack(), state);
    if (!row.equals(Optional.of(self))) {
      enrol(view, self, row.isEmpty());
    } else if (admittedAt == 0) {
      identity.setAdmittedAt(view.version());
    }
  }

  /// A new node at a member's address shows that the member is gone, so nobody waits for it.
  private void enrol(ControlView stale, Member self, boolean isNew) {
    ControlView view = control.refresh();
    String key = self.id().text();
    Change change = new Change().ifUnchanged(stale, Member.TABLE, key).put(Member.TABLE, key, self);
    for (Member other : view.members()) {
      if (isNew && other.address().equals(self.address())) {
        change
            .ifUnchanged(view, Member.TABLE, other.id().text())
            .put(Member.TABLE, other.id().text(), other.withState(Member.State.LEAVING));
      }
    }
    if (control.commit(change)) {
      LOG.info("Joined the cluster as {} at {}", self.id(), self.address());
    }
  }
}
