package dev.waypost.cluster.shard;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.Machine.Capture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Makes one replica's [HandOff]s, and sends them. Safe for any thread.
final class HandOffSender {
  private final String group;
  private final HandOffTransfer transfer;
  private final Supplier<ShardState> present;
  private final Findings findings = new Findings();
  private volatile long judgedIndex;

  HandOffSender(String group, HandOffTransfer transfer, Supplier<ShardState> present) {
    this.group = group;
    this.transfer = transfer;
    this.present = present;
  }

  /// The caller still holds the state's monitor. `finding` is as for [Findings#add].
  void onJudged(long index, @Nullable Finding finding) {
    judgedIndex = index;
    findings.add(finding);
  }

  void forgetThrough(long stamp) {
    findings.forgetThrough(stamp);
  }

  /// Sends the present state to a standby that has reached that stamp.
  CompletableFuture<Void> send(NodeId standby, long afterStamp) {
    return CompletableFuture.runAsync(
        () -> sendNow(standby, afterStamp),
        task -> Thread.ofPlatform().daemon().name(group + "-hand-off").start(task));
  }

  private void sendNow(NodeId standby, long afterStamp) {
    ShardState state = present.get();
    long index;
    Capture handOff;
    synchronized (state) {
      index = judgedIndex;
      handOff = state.captureHandOff(findings.after(afterStamp));
    }
    try {
      transfer.send(standby, group, index, handOff);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
