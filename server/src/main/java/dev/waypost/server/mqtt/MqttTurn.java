package dev.waypost.server.mqtt;

import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.engine.tick.Tick;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.ingest.Credit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The memory and the [Credit] for one run of packets, from before it is read until it is
/// acknowledged. All the time that we keep it waiting counts as our delay. Runs on the socket's
/// event loop.
final class MqttTurn {
  /// What a publication holds besides, and a turn itself.
  private static final int OVERHEAD_BYTES = 256;

  final List<MqttBatch.Publication> publications = new ArrayList<>();

  private final MqttService.Parts parts;
  private final Caller caller;
  private final FlowKey flow;
  private final int bytes;
  private final long costBytes;
  private final long startNanos = System.nanoTime();
  private MqttRoom.@Nullable Claim memory;
  private Credit.@Nullable Grant credit;
  private Credit.@Nullable Grant delay;
  private Set<String> operators = Set.of();
  private Duration waited = Duration.ZERO;
  private volatile boolean credited;

  MqttTurn(MqttService.Parts parts, Caller caller, boolean backlog, MqttFramer.Run run) {
    this.parts = parts;
    this.caller = caller;
    flow = new FlowKey(Objects.requireNonNullElse(caller.operator(), Tick.EVERYONE), backlog);
    bytes = run.bytes();
    costBytes = bytes + (run.publications() + 1L) * OVERHEAD_BYTES;
  }

  int bytes() {
    return bytes;
  }

  /// For a connection that mixes operators: those whom its delay is to hold up.
  MqttTurn naming(Set<String> carried) {
    operators = carried;
    grants().forEach(grant -> grant.naming(carried));
    return this;
  }

  /// Whether its packets may be read. If not, `wake` is run, on any thread, when to ask again.
  boolean hasCome(Runnable wake) {
    boolean isLong = bytes > 2 * MqttFramer.READ_BYTES;
    if (memory == null) {
      var use = isLong ? MqttRoom.Use.UPLOADS : MqttRoom.Use.PACKETS;
      boolean first = isLong && parts.credit().isStalled(flow);
      memory = parts.room().ask(caller, use, costBytes, first, wake);
    }
    if (credit == null && memory.isHeld()) {
      Runnable onGranted =
          () -> {
            credited = true;
            wake.run();
          };
      Credit node = parts.credit();
      var queued = Duration.ofNanos(System.nanoTime() - startNanos);
      credit =
          (isLong
                  ? node.ask(flow, bytes, queued, onGranted)
                  : node.askAtHand(flow, bytes, onGranted))
              .naming(operators);
    }
    boolean come = credit != null && (credited || !credit.hadToWait());
    if (come && delay != null) {
      waited = Duration.ofNanos(System.nanoTime() - startNanos);
      delay.cancel(); // The time that its bytes take to come is the sender's.
    } else if (!come && delay == null) {
      delay = holdUp();
    }
    return come;
  }

  /// For packets whose connection has closed, and which cannot wait. Returns whether they fit.
  boolean takeOutOfTurn() {
    memory = parts.room().takeUnasked(caller, costBytes);
    credit = parts.credit().take(flow, bytes).naming(operators);
    return memory != null;
  }

  void arrived() {
    Objects.requireNonNull(credit).arrived(flow);
    if (delay != null) {
      delay = holdUp();
    }
  }

  boolean isBacklog() {
    return flow.backlog();
  }

  /// Its rows wait for a limit of their operator's, and give up their credit.
  void stopCounting() {
    grants().forEach(Credit.Grant::cancel);
  }

  void end() {
    stopCounting();
    if (memory != null) {
      memory.end();
    }
  }

  /// Ends it unsaved, for the client to send again.
  void refuse() {
    holdUp().refused();
    end();
  }

  private Stream<Credit.Grant> grants() {
    return Stream.concat(Stream.ofNullable(credit), Stream.ofNullable(delay));
  }

  private Credit.Grant holdUp() {
    return parts.ingest().holdUp(caller.operator(), flow.backlog(), waited).naming(operators);
  }
}
