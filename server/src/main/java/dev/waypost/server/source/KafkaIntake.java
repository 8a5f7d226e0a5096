package dev.waypost.server.source;

import dev.waypost.model.Origin;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.ingest.Ingest;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// One source's way to [Ingest]. If it mixes operators, its rows and its delays go under one id on
/// all nodes, so that each shard knows whom it holds up.
///
/// @param operator null if the rows name their own
record KafkaIntake(Ingest ingest, String name, @Nullable String operator)
    implements KafkaSidings.Room {
  KafkaIntake(Ingest ingest, KafkaSource source) {
    this(ingest, source.name(), source.operator());
  }

  CompletableFuture<Void> submit(byte[] rows, int length) {
    return ingest.submit(caller(), sender(), rows, 0, length);
  }

  @Override
  public boolean tryTake(long bytes) {
    return ingest.asideRoom().tryTake(caller(), bytes);
  }

  @Override
  public void giveBack(long bytes) {
    ingest.asideRoom().giveBack(caller(), bytes);
  }

  private Caller caller() {
    return new Caller("source " + name, operator, Set.of(Scope.SEND));
  }

  /// As [Ingest#holdUp].
  Credit.Grant holdUp(boolean backlog, Duration age) {
    return ingest.holdUp(operator, backlog, age).from(sender(), 0);
  }

  private long sender() {
    return operator == null ? Origin.source(name) : Origin.ANONYMOUS;
  }
}
