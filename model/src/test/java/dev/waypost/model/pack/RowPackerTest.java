package dev.waypost.model.pack;

import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.model.Position.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.testing.Seeds;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowPackerTest {
  private static final long MAX_SEQ = (1L << 53) - 1;
  private static final long MAX_MILLIS = 253_402_300_799_999L;

  private final Random random = new Random(Seeds.ofThisRun());
  private final RowPacker packer = new RowPacker();
  private final RowUnpacker unpacker = new RowUnpacker();
  private final PositionBatch unpacked = new PositionBatch();

  @Test
  void givesBackAnyValidRowsByteForByte() {
    for (int trial = 0; trial < 500; trial++) {
      // These make it worth packing whatever follows.
      PositionWriter rows = trip(1_000 + random.nextInt(30));
      for (int senders = random.nextInt(4); senders > 0; senders--) {
        addSendersRows(rows, 1 + random.nextInt(1 << random.nextInt(11)));
      }
      roundTrip(rows);
    }
  }

  @Test
  void halvesAFleetOfSerialNumbersInOneCountry() {
    var rows = new PositionWriter();
    for (int i = 0; i < 5_000; i++) {
      rows.add(
          Position.of(
              "northwind",
              "35693803" + random.nextInt(1_000_000, 10_000_000),
              random.nextInt(1_000_000),
              1_800_000_000_000L + random.nextInt(2_000),
              random.nextDouble(49, 55),
              random.nextDouble(14, 24)));
    }

    assertThat(roundTrip(rows)).isLessThan(rows.size() / 2);
  }

  @Test
  void declinesRowsThatWouldGrow() {
    assertDeclined(new byte[0]);
    assertDeclined(trip(1).toByteArray());
  }

  @Test
  void declinesRowsThatWouldComeBackChanged() {
    assertDeclined(tripAndARowUpToItsSeq().u8(0x85).u8(0).toByteArray());
    assertDeclined(tripAndARowUpToItsSeq().i64(0x8080_8080_8080_8085L).u8(0).toByteArray());
    assertDeclined(tripAndARowUpToItsSeq().varint(1L << 55).toByteArray());
    PositionWriter archived = trip(100);
    archived.addRetirement(DeviceKey.of("acme", "van"), 5, 1);
    assertDeclined(archived.toByteArray());
  }

  private static ByteWriter tripAndARowUpToItsSeq() {
    return new ByteWriter().raw(trip(100).toByteArray()).raw(DeviceKey.of("a", "b")).u8(1).i64(0);
  }

  private void assertDeclined(byte[] rows) {
    var out = new ByteWriter();
    assertThat(packer.pack(new PositionBatch().decode(rows, 0, rows.length), out)).isFalse();
    assertThat(out.size()).isZero();
  }

  /// Returns the packed size.
  private int roundTrip(PositionWriter rows) {
    var out = new ByteWriter();
    PositionBatch sent = new PositionBatch().decode(rows.toByteArray(), 0, rows.size());
    assertThat(packer.pack(sent, out)).isTrue();
    var in = new ByteReader(random.nextBoolean() ? out.array() : out.toByteArray(), 0, out.size());
    unpacker.unpack(in, unpacked);

    var copied = new ByteWriter();
    IntStream.range(0, unpacked.size()).forEach(row -> unpacked.copyRow(row, copied));
    assertThat(columnsOf(unpacked)).isEqualTo(columnsOf(sent));
    assertThat(copied.toByteArray()).isEqualTo(rows.toByteArray());
    assertThat(Arrays.copyOf(unpacked.array(), unpacked.end())).isEqualTo(rows.toByteArray());
    return out.size();
  }

  private static long[] columnsOf(PositionBatch batch) {
    return IntStream.range(0, batch.size())
        .boxed()
        .flatMapToLong(
            row ->
                LongStream.of(
                    batch.offset(row),
                    batch.length(row),
                    batch.keyHash(row),
                    batch.tableHash(row),
                    batch.epoch(row),
                    batch.seq(row),
                    batch.timeMillis(row),
                    batch.latE7(row),
                    batch.lonE7(row),
                    batch.accuracyDm(row),
                    batch.speedDmps(row),
                    batch.floor(row),
                    batch.receivedAtMillis(row)))
        .toArray();
  }

  private static PositionWriter trip(int count) {
    var rows = new PositionWriter();
    for (int seq = 1; seq <= count; seq++) {
      rows.add(Position.of("acme", "van", seq, 5_000L * seq, 52, 21));
    }
    return rows;
  }

  private void addSendersRows(PositionWriter rows, int count) {
    Supplier<String> operator = ids();
    Supplier<String> device = ids();
    LongSupplier epoch = optional(0, Integer.MAX_VALUE, ABSENT);
    LongSupplier seq = numbers(0, MAX_SEQ);
    LongSupplier time = optional(-MAX_MILLIS, MAX_MILLIS, ABSENT);
    LongSupplier lat = numbers(-900_000_000, 900_000_000);
    LongSupplier lon = numbers(-1_800_000_000, 1_800_000_000);
    LongSupplier accuracy = optional(1, Integer.MAX_VALUE, UNKNOWN);
    LongSupplier speed = optional(0, Integer.MAX_VALUE, UNKNOWN);
    LongSupplier floor = optional(0, MAX_SEQ, ABSENT);
    LongSupplier received = optional(-MAX_MILLIS, MAX_MILLIS, ABSENT);
    for (int i = 0; i < count; i++) {
      long millis = time.getAsLong();
      rows.add(
          DeviceKey.of(operator.get(), device.get()),
          0,
          epoch.getAsLong(),
          millis == ABSENT || random.nextBoolean() ? seq.getAsLong() : ABSENT,
          millis,
          (int) lat.getAsLong(),
          (int) lon.getAsLong(),
          (int) accuracy.getAsLong(),
          (int) speed.getAsLong(),
          floor.getAsLong(),
          received.getAsLong());
    }
  }

  private Supplier<String> ids() {
    String letters = List.of("a", "0123456789", "aZ~ -", "żé1").get(random.nextInt(4));
    int longest = 1 << random.nextInt(letters.contains("ż") ? 8 : 9);
    List<String> ids =
        Stream.generate(() -> id(letters, longest)).limit(1 << random.nextInt(7)).toList();
    return () -> ids.get(random.nextInt(ids.size()));
  }

  private String id(String letters, int longest) {
    int length = random.nextBoolean() ? longest : 1 + random.nextInt(longest);
    int[] chosen = random.ints(length, 0, letters.length()).map(letters::charAt).toArray();
    return new String(chosen, 0, length);
  }

  private LongSupplier optional(long least, long most, long absent) {
    double share = List.of(0.0, 0.01, 0.5, 1.0).get(random.nextInt(4));
    LongSupplier numbers = numbers(least, most);
    return () -> random.nextDouble() < share ? numbers.getAsLong() : absent;
  }

  /// Of any spread and roundness, and now and then at a limit.
  private LongSupplier numbers(long least, long most) {
    long base = random.nextLong(least, most) >> random.nextInt(54);
    long spread = 1L << random.nextInt(40);
    int zeros = random.nextInt(12);
    double outliers = random.nextBoolean() ? 0 : 0.1;
    return () ->
        Math.clamp(
            random.nextDouble() < outliers
                ? random.nextLong()
                : base + (random.nextLong(spread) << zeros),
            least,
            most);
  }
}
