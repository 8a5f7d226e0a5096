package dev.waypost.record;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.waypost.engine.recall.LookUp;
import dev.waypost.engine.recall.Sighting;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Archived;
import dev.waypost.store.Hours;
import dev.waypost.store.Manifest;
import dev.waypost.store.Purge;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.SegmentId;
import dev.waypost.store.ShardHistory;
import dev.waypost.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveLookUpTest {
  /// Only the object can tell whether it is a repeat, or live under a clock that went back.
  @Test
  @KnownBug("store-outage-holds-live-alerts")
  void aPositionThatMayBeLiveIsAnsweredWhileTheStoreIsDown(@TempDir Path folder)
      throws IOException {
    var object = new Archived("s3://down", 1, 4096, new Hours(List.of(new Hours.Run(0, 1))), false);
    var segment =
        new SegmentId(SegmentId.Kind.POSITIONS, SlotRange.ALL, 0, 1, 1, List.of()).with(object);
    var manifest =
        new Manifest(
            SlotRange.ALL,
            1,
            new Manifest.Series(List.of(segment), 1),
            new Manifest.Series(List.of(), 0),
            0,
            new Purge.Progress(0, 0),
            Map.of());
    var history =
        ShardHistory.open(new SegmentFolder(folder), SlotRange.ALL, manifest, Runnable::run);
    var lookUp =
        new LookUp(
            "acme",
            "van",
            9_000,
            Long.MAX_VALUE,
            1,
            1,
            1_000,
            false,
            false,
            List.of(new Sighting(1_000, 1, 1, 9_000)));

    assertThatCode(() -> ArchiveLookUp.answer(lookUp, history.positions()))
        .doesNotThrowAnyException();
  }
}
