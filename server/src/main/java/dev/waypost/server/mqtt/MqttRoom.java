package dev.waypost.server.mqtt;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.waypost.server.auth.Caller;
import dev.waypost.server.http.Budget;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The part of the node's [Budget] that MQTT connections hold, and their queues for it.
///
/// Each [Use] of an operator's takes no more than it leaves to that operator. So what has been read
/// always finds room to be saved, and so do the operator's other requests. Thread-safe.
final class MqttRoom {
  /// Other requests give memory back without telling us.
  private static final Executor SOON = CompletableFuture.delayedExecutor(100, MILLISECONDS);

  private static final int SMALL_BYTES = 64 << 10;

  enum Use {
    /// Packets, from before they are read until they are acknowledged.
    PACKETS,
    /// The same for a long one, whose link may be slow.
    UPLOADS,

    /// Their text and their rows, while they are being saved.
    ROWS,
    /// Bytes that came though we had stopped reading.
    UNASKED
  }

  /// Large claims queue apart, so that live positions do not wait behind a fleet's backlog.
  private record Key(@Nullable String operator, Use use, boolean large) {}

  private static final class Account {
    final Caller payer;
    final SequencedSet<Claim> waiting = new LinkedHashSet<>();
    long heldBytes;
    boolean watched;

    Account(Caller payer) {
      this.payer = payer;
    }
  }

  final class Claim {
    private final Account account;
    private final long bytes;
    private final Runnable onGranted;
    private boolean held;

    private Claim(Account account, long bytes, Runnable onGranted) {
      this.account = account;
      this.bytes = bytes;
      this.onGranted = onGranted;
    }

    long bytes() {
      return bytes;
    }

    boolean isHeld() {
      synchronized (MqttRoom.this) {
        return held;
      }
    }

    /// Gives its memory back, or leaves the queue.
    void end() {
      synchronized (MqttRoom.this) {
        if (held) {
          held = false;
          account.heldBytes -= bytes;
          budget.giveBack(account.payer, bytes);
        }
        account.waiting.remove(this);
        grantTo(account);
      }
    }

    private boolean take() {
      held = budget.tryTake(account.payer, bytes, account.heldBytes);
      account.heldBytes += held ? bytes : 0;
      return held;
    }
  }

  private final Budget budget;
  private final Map<Key, Account> accounts = new HashMap<>();

  MqttRoom(Budget budget) {
    this.budget = budget;
  }

  /// If the claim has to wait, `onGranted` is run when it is held, on any thread. It must neither
  /// block nor call back.
  ///
  /// @param first whether it is to wait at the head of the queue
  synchronized Claim ask(Caller caller, Use use, long bytes, boolean first, Runnable onGranted) {
    Account account = account(caller, use, bytes > SMALL_BYTES);
    var claim = new Claim(account, bytes, onGranted);
    if (!account.waiting.isEmpty() || !claim.take()) {
      if (first) {
        account.waiting.addFirst(claim);
      } else {
        account.waiting.addLast(claim);
      }
      watch(account);
    }
    return claim;
  }

  /// For bytes that cannot wait. Null if there is no room for them.
  synchronized @Nullable Claim takeUnasked(Caller caller, long bytes) {
    var claim = new Claim(account(caller, Use.UNASKED, true), bytes, () -> {});
    return claim.take() ? claim : null;
  }

  /// Whether any connection of the caller's operator waits for memory.
  synchronized boolean isShort(Caller caller) {
    return Stream.of(Use.values())
        .flatMap(use -> Stream.of(account(caller, use, false), account(caller, use, true)))
        .anyMatch(account -> !account.waiting.isEmpty());
  }

  private Account account(Caller caller, Use use, boolean large) {
    return accounts.computeIfAbsent(
        new Key(caller.operator(), use, large), _ -> new Account(caller));
  }

  private void grantTo(Account account) {
    while (!account.waiting.isEmpty() && account.waiting.getFirst().take()) {
      account.waiting.removeFirst().onGranted.run();
    }
  }

  private void watch(Account account) {
    if (!account.watched && !account.waiting.isEmpty()) {
      account.watched = true;
      SOON.execute(() -> lookAgain(account));
    }
  }

  private synchronized void lookAgain(Account account) {
    account.watched = false;
    grantTo(account);
    watch(account);
  }
}
