package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.model.AlertCursor;
import dev.waypost.model.ChunkArrays;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A history that is loaded, read and damaged while its segments are unfinished.
class UnfinishedSegmentsTest {
  private static final Selection ACME = Selection.of("acme");

  @TempDir Path root;

  @Test
  void aTrackThatIsLargerThanABlockIsLoadedWhole() throws IOException {
    ShardHistory history = open("a", Manifest.empty(SlotRange.ALL));
    for (int seq = 0; seq < 150_000; seq += 5_000) {
      append(history, List.of("x".repeat(250)), seq, seq + 5_000);
    }
    ShardHistory loaded = open("a", history.checkpoint().join());

    assertThat(Traffic.readPositions(loaded, ACME, 50_000).stream().mapToLong(Position::seq))
        .isEqualTo(LongStream.range(0, 150_000).boxed().toList());
  }

  @Test
  void aReadThatFindsTheHeadGrowingLeavesNoHoleInATrack() throws IOException {
    List<String> trucks = List.of("a", "b", "c", "d");
    ShardHistory history = open("a", Manifest.empty(SlotRange.ALL));
    append(history, trucks, 0, 10);
    Map<String, List<Long>> tracks = new HashMap<>();
    int pages = 0;
    for (PositionArchive.Place at = PositionArchive.Place.START; at != null; ) {
      PositionArchive.Page page = history.positions().read(ACME, SlotRange.ALL, at, 25);
      for (PositionCursor row = PositionCursor.over(page.rows()); row.next(); ) {
        tracks.computeIfAbsent(row.device(), _ -> new ArrayList<>()).add(row.seq());
      }
      at = page.next();
      if (pages++ == 0) {
        append(history, trucks, 10, 20);
        history.cut();
        append(history, trucks, 20, 30);
      }
    }

    assertThat(tracks).containsOnlyKeys(trucks);
    assertThat(tracks.values())
        .allSatisfy(
            track ->
                assertThat(track)
                    .hasSizeGreaterThanOrEqualTo(10)
                    .isEqualTo(LongStream.range(0, track.size()).boxed().toList()));
  }

  @Test
  void aDamagedSegmentIsRepairedAlsoWhileItIsThinned() throws IOException {
    Traffic traffic = new Traffic(1, SlotRange.ALL);
    ShardHistory good = open("good", Manifest.empty(SlotRange.ALL));
    ShardHistory bad = open("bad", Manifest.empty(SlotRange.ALL));
    for (Traffic.Entry entry : traffic.entries(50)) {
      entry.appendTo(good);
      entry.appendTo(bad);
    }
    good.cut();
    bad.cut();
    SegmentId alerts = damageLast(bad);
    long stamp = bad.lastStamp() + 1;
    bad.retain(stamp, new Retention(0, stamp, 0, Map.of("acme", 0L)));
    assertThat(bad.checkpoint()).isCompletedExceptionally();

    assertThat(bad.damaged()).containsExactly(alerts);
    bad.repair(alerts, good::chunk);
    AlertLog.Page page =
        open("bad", bad.checkpoint().join())
            .alerts()
            .read("acme", SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 10_000);
    assertThat(AlertCursor.over(page.groups()).drain())
        .isEqualTo(traffic.alerts.stream().filter(a -> a.operator().equals("acme")).toList());
  }

  @Test
  void aReplicaThatIsAskedForADamagedSegmentLearnsOfIt() throws IOException {
    ShardHistory history = open("a", Manifest.empty(SlotRange.ALL));
    append(history, List.of("van"), 0, 10);
    history.cut();
    SegmentId segment = damageLast(history);

    assertThatThrownBy(() -> history.chunk(segment.fileName(), 0, ChunkArrays.take()))
        .isInstanceOf(DamagedSegmentException.class);
    assertThat(history.damaged()).containsExactly(segment);
  }

  @Test
  void aVirtualThreadLeavesItsReadsOfFilesToAnother() throws Exception {
    ShardHistory history = open("a", Manifest.empty(SlotRange.ALL));
    new Traffic(1, SlotRange.ALL).entries(20).forEach(entry -> entry.appendTo(history));
    history.cut();
    List<Thread> readers = new ArrayList<>();
    try (var lanes = Executors.newVirtualThreadPerTaskExecutor()) {
      lanes
          .submit(
              () -> {
                history.alerts().forEachPart(0, _ -> !readers.add(Thread.currentThread()));
                return true;
              })
          .get();
    }
    assertThat(readers).singleElement().matches(thread -> !thread.isVirtual());
  }

  @Test
  void aFileThatANeighbourHasIsSharedIfItIsSound() throws IOException {
    for (String name : List.of("bad", "good")) {
      ShardHistory history = open(name, Manifest.empty(SlotRange.ALL));
      append(history, List.of("van"), 0, 10);
      history.cut();
      if (name.equals("bad")) {
        damageLast(history);
      }
    }
    SegmentId segment = SegmentId.whole(SegmentId.Kind.POSITIONS, SlotRange.ALL, 0, 1);
    var folder = new SegmentFolder(root.resolve("new"));

    assertThat(folder.share(segment, List.of(root.resolve("none"), root.resolve("bad")))).isFalse();
    assertThat(folder.share(segment, List.of(root.resolve("bad"), root.resolve("good")))).isTrue();
    assertThat(Files.isSameFile(folder.file(segment), root.resolve("good/" + segment.fileName())))
        .isTrue();
  }

  private static SegmentId damageLast(ShardHistory history) throws IOException {
    SegmentId segment = history.segments().getLast();
    byte[] bytes = Files.readAllBytes(history.folder().file(segment));
    bytes[9] ^= 1;
    Files.write(history.folder().file(segment), bytes);
    return segment;
  }

  private static void append(ShardHistory history, List<String> devices, int fromSeq, int toSeq) {
    var rows = new PositionWriter();
    for (int seq = fromSeq; seq < toSeq; seq++) {
      for (String device : devices) {
        rows.add(Position.of("acme", device, seq, 1_000L * seq, 52, 21));
      }
    }
    new Traffic.Entry(history.lastStamp() + 1, rows.toByteArray(), new byte[0]).appendTo(history);
  }

  private ShardHistory open(String name, Manifest manifest) throws IOException {
    return ShardHistory.open(
        new SegmentFolder(root.resolve(name)), SlotRange.ALL, manifest, Runnable::run);
  }
}
