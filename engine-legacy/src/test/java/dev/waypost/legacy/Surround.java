package dev.waypost.legacy;

import dev.waypost.engine.Engine;
import dev.waypost.engine.pipeline.Recalls;
import dev.waypost.engine.recall.LookUp;
import dev.waypost.engine.recall.Recall;
import dev.waypost.engine.recall.Verdict;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Checksums;
import dev.waypost.model.Outcome;
import java.util.Random;

/// Stands in for the shard round an engine: it answers look-ups by chance, and takes what the
/// engine says about visits.
final class Surround {
  private final ByteWriter taken = new ByteWriter();
  int lookUps;
  int lateStretches;

  void answer(Engine engine, int tick) {
    Recalls recalls = engine.recalls();
    recalls.expect();
    if (tick % 3 == 0) {
      recalls.give(
          recalls.askers(Integer.MAX_VALUE).stream()
              .flatMap(asker -> recalls.lookUpOf(asker).stream())
              .map(this::answer)
              .toList());
    }
  }

  private Recall answer(LookUp asked) {
    lookUps++;
    Random dice = new Random(Story.mix(asked.fromMillis(), asked.size()));
    return new Recall(
        asked.operator(),
        asked.device(),
        asked.sinceMillis(),
        asked.run(),
        asked.size(),
        dice.nextBoolean() ? Recall.NONE_OLD : asked.held().getLast().timeMillis(),
        dice.nextInt(3) == 0,
        asked.held().stream()
            .filter(_ -> asked.isOfEach())
            .map(_ -> Verdict.values()[dice.nextInt(4)])
            .toList());
  }

  void take(Outcome outcome) {
    outcome.amendments().forEach(each -> each.writeTo(taken));
    for (var late : outcome.late()) {
      lateStretches++;
      note(late.key(), late.fromMillis(), late.toMillis());
    }
    outcome.mended().forEach(each -> note(each.key(), each.timeMillis(), each.throughMillis()));
    outcome.closeCalls().forEach(each -> note(each.key(), each.timeMillis(), each.slackMillis()));
    outcome.doubtedClocks().forEach(each -> note(each.key(), each.fromMillis(), each.toMillis()));
    outcome
        .reclassifications()
        .forEach(each -> note(each.key(), each.editMillis(), each.untilMillis()));
  }

  private void note(byte[] key, long one, long other) {
    taken.raw(key).signed(one).signed(other);
  }

  /// Of all that it has taken.
  int checksum() {
    return Checksums.of(taken.array(), 0, taken.size());
  }
}
