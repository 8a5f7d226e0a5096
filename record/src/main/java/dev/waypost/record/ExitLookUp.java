package dev.waypost.record;

import dev.waypost.engine.recall.PossibleExits;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.DeviceKey;
import dev.waypost.store.Selection;
import dev.waypost.store.ShardHistory;
import java.io.IOException;

/// Rules out [PossibleExits] by a shard's log of alerts.
public final class ExitLookUp {
  /// For a device whose clock was fast at first, and has been corrected.
  private static final long SLACK_MILLIS = Limits.DAY;

  private ExitLookUp() {}

  /// It rules out none if retention or an erasure may have taken one of the device's exits.
  public static PossibleExits answer(PossibleExits question, ShardHistory history)
      throws IOException {
    var left =
        history
            .visits()
            .zonesLeft(
                Selection.of(question.operator()).withDevice(question.device()),
                Math.max(0, question.sinceMillis() - SLACK_MILLIS) * 1000,
                question.afterMillis());
    long sinceStamp = history.clock().stampAt(Math.max(1, question.sinceMillis()) * 1000);
    boolean whole =
        history.alerts().wholeAfterStamp(question.operator()) < sinceStamp
            && history.erased().of(DeviceKey.of(question.operator(), question.device()), 0).stream()
                .noneMatch(erasure -> erasure.stamp() >= sinceStamp);
    return whole ? question.narrowedTo(left) : question;
  }
}
