package dev.waypost.server.ingest;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.server.auth.Authenticator;
import dev.waypost.server.auth.Caller;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Counts as our delay the time for which a sender waits for its key to be checked, as when the key
/// is too new for this node. Until then nobody can tell whose positions it has, so it holds up
/// everyone. Thread-safe.
public final class SignInWatch implements Authenticator {
  private final Authenticator keys;
  private final LongSupplier clock;
  private final SequencedMap<Object, Long> sinceNanos = new LinkedHashMap<>();

  /// `clock` gives nanoseconds.
  public SignInWatch(Authenticator keys, LongSupplier clock) {
    this.keys = keys;
    this.clock = clock;
  }

  /// Returns what the checks are holding up. To be called as often as [Credit#tick].
  public synchronized List<Holdup> tick() {
    long nowNanos = clock.getAsLong();
    return sinceNanos.isEmpty()
        ? List.of()
        : Holdup.ofAnyone(nowNanos - sinceNanos.firstEntry().getValue(), nowNanos);
  }

  @Override
  public CompletableFuture<Caller> signIn(String key) {
    Object ticket = begin();
    return keys.signIn(key).whenComplete((_, _) -> end(ticket));
  }

  @Override
  public @Nullable Caller recognise(String key) {
    return keys.recognise(key);
  }

  @Override
  public Caller authenticate(String key) {
    return keys.authenticate(key);
  }

  @Override
  public String labelOf(Caller caller) {
    return keys.labelOf(caller);
  }

  @Override
  public void checkLive(Caller caller) {
    keys.checkLive(caller);
  }

  @Override
  public void checkAfresh(Caller caller) {
    keys.checkAfresh(caller);
  }

  private synchronized Object begin() {
    Object ticket = new Object();
    sinceNanos.put(ticket, clock.getAsLong());
    return ticket;
  }

  private synchronized void end(Object ticket) {
    sinceNanos.remove(ticket);
  }
}
