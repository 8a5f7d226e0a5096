package dev.waypost.server.auth;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import java.util.function.Consumer;

/// The control group as one [Request] may change it: once for all its copies, and only while its
/// key is live. For one thread.
///
/// Commits are numbered, and the group remembers the outcome under each number. So a copy gets the
/// outcomes that the first one got, and changes nothing.
public final class RequestControl implements Control {
  private final Control control;
  private final Request request;
  private int commits;

  public RequestControl(Control control, Request request) {
    this.control = control;
    this.request = request;
  }

  @Override
  public ControlView view() {
    return control.view();
  }

  @Override
  public ControlView refresh() {
    return control.refresh();
  }

  @Override
  public boolean commit(Change change) {
    ControlView seen = view();
    request.confirm();
    Caller caller = request.caller();
    if (caller.operator() == null) {
      change.ifUnchanged(seen, AdminKey.TABLE, AdminKey.ROW);
    } else {
      change.ifUnchanged(seen, Keys.TABLE, caller.keyId());
    }
    boolean applied = control.commit(change.identifiedAs(request.id() + "/" + commits++));
    if (!applied) {
      request.confirm();
    }
    return applied;
  }

  /// A late copy must find the outcome even of a request that had nothing to change.
  @Override
  public boolean leave(Change expectations) {
    return commit(expectations);
  }

  @Override
  public void watch(Consumer<ControlView> listener) {
    control.watch(listener);
  }
}
