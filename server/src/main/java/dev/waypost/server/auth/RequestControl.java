package dev.waypost.server.auth;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.server.problem.Problem;
import java.util.function.Consumer;

/// The control group as one [Request] may change it: once for all its copies, and only while its
/// key is live. For one thread.
///
/// Commits are numbered, and the group remembers the outcome under each number. So a copy gets the
/// outcomes that the first one got, a refusal too, and changes nothing.
public final class RequestControl implements Control {
  private static final String REFUSED = "/refused";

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
    return commit(
        change,
        new Problem(409, "an earlier try of this request was refused; use a new Idempotency-Key"));
  }

  @Override
  public boolean refuse(RuntimeException refusal) {
    if (!request.mayHaveCopies()) {
      throw refusal;
    }
    return commit(new Change().asRefusal(nextId() + REFUSED), refusal);
  }

  /// Throws `refusal` if that is what this commit's number stands for.
  private boolean commit(Change change, RuntimeException refusal) {
    ControlView seen = view();
    request.confirm();
    Caller caller = request.caller();
    if (caller.operator() == null) {
      change.ifUnchanged(seen, AdminKey.TABLE, AdminKey.ROW);
    } else {
      change.ifUnchanged(seen, Keys.TABLE, caller.keyId());
    }
    String id = nextId();
    commits++;
    if (control.commit(change.identifiedAs(id))) {
      return true;
    }
    request.confirm();
    if (request.mayHaveCopies()
        && control.commit(new Change().onlyAsRepeat().identifiedAs(id + REFUSED))) {
      throw refusal;
    }
    return false;
  }

  private String nextId() {
    return request.id() + "/" + commits;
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
