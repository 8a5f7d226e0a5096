package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A visit is corrected while it is open, so its exit is void. A later version then ends later.
class MovedVisitTest {
  private static final Selection ACME = Selection.of("acme");

  private ShardHistory history;

  @Test
  void aPeriodThatOnlyItsLastVersionReachesHasItOnce(@TempDir Path folder) throws IOException {
    history =
        ShardHistory.open(
            new SegmentFolder(folder), SlotRange.ALL, Manifest.empty(SlotRange.ALL), Runnable::run);
    new Traffic(5, SlotRange.ALL).entries(20).forEach(entry -> entry.appendTo(history));
    Visit logged = visitsOf(ACME).getFirst();
    var first = Correction.first(Correction.Kind.STANDS, "acme", logged);
    log(Correction.first(Correction.Kind.VOIDS_EXIT, "acme", logged), first);
    long endMillis = logged.endMillis() + 600_000;
    var longer =
        new Visit(
            logged.device(),
            logged.zone(),
            1,
            "",
            logged.enteredAtMillis(),
            endMillis,
            endMillis,
            0,
            0,
            true,
            1,
            0);
    Correction second = first.next(Correction.Kind.STANDS, longer);
    log(second);

    assertThat(visitsOf(ACME.between(endMillis - 1_000, endMillis)))
        .containsExactly(second.visit());
  }

  /// In one entry, which ends a segment.
  private void log(Correction... corrections) {
    var groups = new ByteWriter();
    List.of(corrections).forEach(each -> each.writeTo(groups));
    new Traffic.Entry(history.lastStamp() + 1, new byte[0], groups.toByteArray()).appendTo(history);
    history.cut();
    var _ = history.checkpoint().join();
  }

  private List<Visit> visitsOf(Selection selection) throws IOException {
    return history
        .visits()
        .read(selection, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 1_000)
        .visits();
  }
}
