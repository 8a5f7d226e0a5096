package dev.waypost.server.auth;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Tells who holds a key. Just after the node was paused, every method waits for what it missed.
public interface Authenticator {
  /// Answers from this node's own copy of the keys. Null means that the key is wrong, revoked,
  /// suspended, or too new for this node; [#authenticate] tells which.
  @Nullable Caller recognise(String key);

  /// Returns the key's holder or throws a 401, or a 503 if it is suspended. Blocks to ask the
  /// cluster about a key that this node does not know.
  Caller authenticate(String key);

  /// The same on a thread of its own.
  default CompletableFuture<Caller> signIn(String key) {
    return CompletableFuture.supplyAsync(() -> authenticate(key), Thread::startVirtualThread);
  }

  /// What the caller's key was called when it was made, or nothing.
  default String labelOf(Caller caller) {
    return "";
  }

  /// Throws a 401 if the caller's key has been revoked since, or a 503 if it is suspended. Cheap,
  /// for long connections.
  void checkLive(Caller caller);

  /// The same by what the cluster knows now, and not by this node's copy. Blocks.
  void checkAfresh(Caller caller);
}
