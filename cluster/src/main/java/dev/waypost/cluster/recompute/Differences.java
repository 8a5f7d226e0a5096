package dev.waypost.cluster.recompute;

import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.query.Page;
import dev.waypost.cluster.query.Scatter;
import dev.waypost.cluster.query.Tokens;
import dev.waypost.cluster.query.UnansweredException;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import dev.waypost.record.Difference;
import dev.waypost.record.Proposals;
import dev.waypost.store.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/// Pages through what a [Job] that is done would change, shard by shard.
public final class Differences {
  /// So many fit a reply, even with the longest ids.
  private static final int MOST_AT_ONCE = 5_000;

  private static final Duration POLL = Duration.ofMillis(100);
  private static final int MOST_POLLS = 50;

  record Question(
      String job, Selection selection, SlotRange slots, String afterEpisode, int limit) {}

  /// It has neither while the owner is still judging.
  record Answer(Proposals.@Nullable Page page, @Nullable String error) {}

  private record Place(int slot, String episode) {}

  private static final Method<Question, Answer> METHOD =
      new Method<>("differences/1", Question.class, Answer.class);

  private final Scatter scatter;

  Differences(Scatter scatter, Recomputer recomputer, ReadTurns turns) {
    this.scatter = scatter;
    scatter.serve(
        METHOD,
        turns,
        question -> question.selection.operator(),
        (shard, q) -> {
          Optional<ShardWork> work = recomputer.workOn(q.job, shard);
          Proposals all = work.map(ShardWork::proposals).orElse(null);
          String error = work.map(its -> its.report().error()).orElse(null);
          SlotRange slots = q.slots.endingBy(shard.slots().to());
          return new Answer(
              all == null || error != null
                  ? null
                  : all.read(q.selection, slots, q.afterEpisode, q.limit),
              error);
        });
  }

  public Page<List<Difference>> page(
      Job job, Selection selection, @Nullable String cursor, int limit) {
    Place at =
        cursor == null
            ? new Place(0, "")
            : Tokens.DIFFERENCES.read(cursor, in -> new Place(in.count(), in.text()));
    int end = SlotRange.SLOTS;
    if (selection.device() != null) {
      int slot = DeviceKey.slot(selection.operator(), selection.device());
      at = new Place(slot, at.episode);
      end = slot + 1;
    }
    List<Difference> found = new ArrayList<>();
    while (at.slot < end && found.size() < limit) {
      int room = Math.min(MOST_AT_ONCE, limit - found.size());
      Proposals.Page page =
          ask(new Question(job.id(), selection, new SlotRange(at.slot, end), at.episode, room));
      found.addAll(page.differences());
      at =
          new Place(
              page.nextSlot(),
              page.differences().size() == room ? found.getLast().visit().episode() : "");
    }
    Place next = at;
    return new Page<>(
        found,
        next.slot < end
            ? Tokens.DIFFERENCES.write(out -> out.varint(next.slot).text(next.episode))
            : null);
  }

  private Proposals.Page ask(Question question) {
    for (int polls = 0; ; polls++) {
      Answer answer = scatter.at(question.slots.from(), METHOD, question).value();
      if (answer.page != null) {
        return answer.page;
      }
      if (answer.error != null || polls == MOST_POLLS) {
        throw new UnansweredException(
            Objects.requireNonNullElse(
                answer.error, "its new owner is still judging this period again"));
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }
}
