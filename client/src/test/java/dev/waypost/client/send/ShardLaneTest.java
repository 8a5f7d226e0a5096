package dev.waypost.client.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.client.WaypostException;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ShardLaneTest implements Transport, ShardLane.Owner {
  private record Sent(long batch, byte[] rows, CompletableFuture<Void> answer) {}

  private final List<Sent> sent = new ArrayList<>();
  private final List<Receipt> saved = new ArrayList<>();
  private boolean queueMoves;

  @Test
  void aRefusedLaneSendsAllThatItOwesInOneBatch() {
    var policy = new SendPolicy(Duration.ZERO, Duration.ofMinutes(1), true, _ -> {});
    var lane = new ShardLane(SlotRange.ALL, this, policy, this);
    List<Receipt> receipts = new ArrayList<>();
    for (byte row = 0; row < 5; row++) {
      receipts.add(new Receipt(System.nanoTime()));
      lane.add(new byte[] {row}, 0, 1, receipts.getLast());
      lane.advance(System.nanoTime(), true);
    }
    assertThat(sent).hasSize(5);

    sent.getFirst()
        .answer()
        .completeExceptionally(new WaypostException(WaypostException.OVERLOADED, "busy"));
    sent.clear();
    lane.advance(System.nanoTime(), true);
    assertThat(sent).hasSize(1);
    assertThat(sent.getFirst().batch()).isZero();
    assertThat(sent.getFirst().rows()).containsExactly(0, 1, 2, 3, 4);

    sent.getFirst().answer().complete(null);
    lane.advance(System.nanoTime(), true);
    assertThat(saved).isEqualTo(receipts);
  }

  @Test
  void butNoBatchSpansMoreThanAFewSecondsOfAStall() {
    var policy = new SendPolicy(Duration.ZERO, Duration.ofMinutes(1), true, _ -> {});
    var lane = new ShardLane(SlotRange.ALL, this, policy, this);
    long nowNanos = System.nanoTime();
    for (byte age : new byte[] {90, 88, 60, 30, 29}) {
      lane.add(new byte[] {age}, 0, 1, new Receipt(nowNanos - Duration.ofSeconds(age).toNanos()));
    }
    lane.advance(nowNanos, true);
    assertThat(sent)
        .extracting(Sent::rows)
        .containsExactly(new byte[] {90, 88}, new byte[] {60}, new byte[] {30, 29});
  }

  @Test
  void patienceDoesNotRunOutWhileTheQueueAheadMoves() {
    long nowNanos = System.nanoTime();
    ShardLane lane = laneWithOneBatchSent();

    queueMoves = true;
    lane.advance(nowNanos + Duration.ofMinutes(5).toNanos(), true);
    assertThat(sent).hasSize(1);

    queueMoves = false;
    assertThatThrownBy(() -> lane.advance(nowNanos + Duration.ofMinutes(7).toNanos(), true))
        .hasMessageContaining("is silent");
  }

  @Test
  void butItDoesWhileOneShardRefusesAndOthersSave() {
    long nowNanos = System.nanoTime();
    ShardLane lane = laneWithOneBatchSent();
    queueMoves = true;
    assertThatThrownBy(
            () -> {
              for (int step = 1; step < 400; step++) {
                lane.advance(nowNanos + Duration.ofMillis(250L * step).toNanos(), true);
                if (step % 3 == 0) {
                  sent.getLast().answer().completeExceptionally(refusal(421));
                }
              }
            })
        .hasMessage("planted");
  }

  @Test
  void aSignInThatTookTooLongIsTriedAgain() {
    ShardLane lane = laneWithOneBatchSent();
    sent.getFirst().answer().completeExceptionally(refusal(408));
    lane.advance(System.nanoTime(), true);
    assertThat(sent).hasSize(2);
  }

  @Test
  void closingFailsWhatIsUnsavedWhileAnotherThreadWakesThePump() {
    List<Runnable> late = new ArrayList<>();
    var pump =
        new ScheduledThreadPoolExecutor(1) {
          @Override
          public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
            // The first to wake it is held up on its way.
            return super.schedule(late.isEmpty() && late.add(task) ? () -> {} : task, delay, unit);
          }
        };
    var policy = new SendPolicy(Duration.ZERO, Duration.ofMinutes(1), true, _ -> {});
    var sender = new OrderedSender(this, policy, pump);
    var rows = new PositionWriter();
    rows.add(Position.of("acme", "van", 1, 1, 52, 21));
    CompletableFuture<Void> unsaved = sender.send(rows.array(), 0, rows.size());
    sender.close();
    pump.close();
    assertThat(unsaved).isCompletedExceptionally();
  }

  private static WaypostException refusal(int status) {
    return new WaypostException(status, "planted");
  }

  @Test
  void aLaneThatLeavesASlowDetourDoesNotTakeItAgain() {
    long nowNanos = System.nanoTime();
    ShardLane lane = laneWithOneBatchSent();
    sent.getFirst()
        .answer()
        .completeExceptionally(new WaypostException(WaypostException.UNAVAILABLE, "reset"));

    for (int second = 1; second < 20; second++) {
      lane.advance(nowNanos + Duration.ofSeconds(second).toNanos(), true);
    }

    assertThat(sent).as("to the owner, round it, and to the owner again").hasSize(3);
  }

  private ShardLane laneWithOneBatchSent() {
    var lane =
        new ShardLane(
            SlotRange.ALL,
            this,
            new SendPolicy(Duration.ZERO, Duration.ofMinutes(1), true, _ -> {}),
            this);
    lane.add(new byte[] {1}, 0, 1, new Receipt(System.nanoTime()));
    lane.advance(System.nanoTime(), true);
    return lane;
  }

  @Override
  public List<SlotRange> ranges() {
    return List.of(SlotRange.ALL);
  }

  @Override
  public Route route(SlotRange slots, int failures) {
    return new Route() {
      @Override
      public boolean movedUp() {
        return queueMoves;
      }

      @Override
      public CompletableFuture<?> append(long stream, long batch, int ageMillis, byte[] rows) {
        sent.add(new Sent(batch, rows, new CompletableFuture<>()));
        return sent.getLast().answer();
      }

      @Override
      public boolean superseded(boolean stalled) {
        return stalled && failures % 2 == 1;
      }
    };
  }

  @Override
  public void wake() {}

  @Override
  public void saved(Batch batch) {
    saved.addAll(batch.receipts());
  }

  @Override
  public void retrying(WaypostException cause) {}

  @Override
  public void failed(List<Batch> batches, WaypostException cause) {
    throw cause;
  }
}
