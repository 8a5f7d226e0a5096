package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Hindrance;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import dev.waypost.model.pack.RowPacker;
import dev.waypost.model.pack.RowUnpacker;
import dev.waypost.testing.Seeds;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UndealtRowsTest {
  private final Random random = new Random(Seeds.ofThisRun());
  private final PositionHead owner = new PositionHead(0, SlotRange.ALL, SegmentSizes.DEFAULT, null);
  private final PositionHead standby =
      new PositionHead(0, SlotRange.ALL, SegmentSizes.DEFAULT, null);
  private int entries;

  @Test
  void aPackedBatchStaysOutOfTheBinsUntilTheyAreWanted() {
    var log = new RowLog(SlotRange.ALL, 0);
    var undealt = new UndealtRows(log, 0);
    PositionBatch batch = unpacked(nextRows());
    undealt.add(log.count(0, 0, batch), batch, true);
    long emptyWords = new RowLog(SlotRange.ALL, 0).words();
    assertThat(log.words()).isEqualTo(emptyWords);

    undealt.deal();

    assertThat(log.words()).isGreaterThan(emptyWords + 5L * batch.size());
  }

  @Test
  void aStandbyWritesTheOwnersSegmentWhateverItsEntriesAndWheneverItIsRead() {
    for (int i = 0; i < 200; i++) {
      append();
      assertThat(standby.rowCount()).isEqualTo(owner.rowCount());
      if (random.nextInt(20) == 0) {
        assertThat(bytesOf(standby)).isEqualTo(bytesOf(owner));
      }
    }
    assertThat(bytesOf(standby)).isEqualTo(bytesOf(owner));
  }

  @Test
  void rowsKeepTheirOrderWhileReadersDealThem() {
    var over = new AtomicBoolean();
    Runnable reading =
        () -> {
          while (!over.get()) {
            var _ = standby.operators();
          }
        };
    var readers =
        Stream.generate(() -> CompletableFuture.runAsync(reading, Thread.ofPlatform()::start))
            .limit(2)
            .toList();
    try {
      for (int i = 0; i < 500; i++) {
        append();
      }
    } finally {
      over.set(true);
    }
    readers.forEach(CompletableFuture::join);

    assertThat(bytesOf(standby)).isEqualTo(bytesOf(owner));
  }

  /// The standby gets most entries packed, and is now and then taken for an owner.
  private void append() {
    PositionBatch rows = nextRows();
    long arrival = Arrival.of(1_000_000L * entries, 0, Rules.CURRENT);
    Map<String, Hindrance> held = Map.of("acme", Hindrance.of(entries / 7, 0));
    owner.changeHindrances(held);
    owner.append(arrival, entries / 50, rows, true);
    PositionBatch copy = random.nextInt(5) == 0 ? rows : unpacked(rows);
    standby.changeHindrances(held);
    standby.append(arrival, entries / 50, copy, random.nextInt(5) == 0);
    if (copy.packed() != null) {
      Arrays.fill(copy.packed().array(), (byte) -1);
    }
    copy.poison();
  }

  private PositionBatch nextRows() {
    var rows = new PositionWriter();
    entries++;
    for (int device = random.nextInt(40); device < 200; device++) {
      String id = (device % 50 == 0 ? "long-".repeat(30) : "van-") + device;
      rows.add(Position.of("acme", id, entries, 1000L * entries, 52, 21 + random.nextDouble()));
    }
    return new PositionBatch().decode(rows.array(), 0, rows.size());
  }

  private static PositionBatch unpacked(PositionBatch rows) {
    var packed = new ByteWriter().text("the entry's head");
    assertThat(new RowPacker().pack(rows, packed)).isTrue();
    var in = new ByteReader(packed.toByteArray());
    in.text();
    return new RowUnpacker().unpack(in, new PositionBatch());
  }

  private static byte[] bytesOf(PositionHead head) {
    var out = new ByteArrayOutputStream();
    try {
      head.capture().writeTo(new PageWriter(out));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }
}
