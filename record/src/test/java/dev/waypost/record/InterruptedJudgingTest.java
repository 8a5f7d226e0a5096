package dev.waypost.record;

import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.minute;
import static dev.waypost.record.Van.trip;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/// A compaction takes a shard away from a recomputation, which has to begin again.
class InterruptedJudgingTest extends WithVan {
  /// A shard that answers so many questions.
  private record Leaving(LoneShard shard, AtomicInteger answers) implements Reviewer.Host {
    @Override
    public Archive archive() {
      return shard.archive();
    }

    @Override
    public Dossiers dossiers() {
      return shard.dossiers();
    }

    @Override
    public <T> T betweenEntries(Function<Reviewer.Moment, T> question) {
      if (answers.getAndDecrement() <= 0) {
        throw new IllegalStateException("compacted");
      }
      return shard.betweenEntries(question);
    }
  }

  @Test
  void noDeviceIsBlamedWheneverThatHappens() throws IOException {
    van.drive(trip(10, 0));
    shard.passUntil(minute(100));
    shard.dropPositions(minute(90));
    van.drive(trip(420).subList(410, 420));
    shard.edit(DOCK.withEffectiveAt(minute(210)).withEffectiveUntil(minute(330)));
    Recomputation job = Jobs.begin(shard, minute(200), minute(500));
    var room = Rejudging.Room.in(folder, () -> false);

    boolean more = true;
    for (int answers = 0; more; answers++) {
      var host = new Leaving(shard, new AtomicInteger(answers));
      var run =
          new Rejudging(job, host, SlotRange.ALL, shard.keptFromMillis, job.throughMillis(), room);
      try (run) {
        while (more) {
          more = run.step();
        }
      } catch (IllegalStateException e) {
        assertThat(e).hasMessage("compacted");
      }
      assertThat(run.counts().unjudged()).noneMatch(each -> each.cause() == Unjudged.Cause.FAILED);
    }
  }
}
