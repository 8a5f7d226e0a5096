package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Tick;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EntryPackingTest {
  private final EntryPacking owner = new EntryPacking();
  private final EntryPacking.Packer packer = owner.newPacker();

  @Test
  void aFollowerReadsWhatTheOwnerEncoded() {
    EntryPacking.Packed packed = pack(0, Rules.V4);
    byte[] plain = plain(0, Rules.V4);

    assertThat(packed.bytes().length).isLessThan(plain.length / 2);
    assertThat(packed.plainBytes()).isEqualTo(plain.length);
    assertThat(encode(new EntryPacking().read(ByteBuffer.wrap(packed.bytes())))).isEqualTo(plain);
  }

  @Test
  void anOwnerTakesItsOwnRowsButNeverThoseOfAnotherEntry() {
    byte[] lost = pack(0, Rules.V4).bytes();
    PositionBatch rows = packer.gather(List.of(rows(1)));
    byte[] packed = packer.pack(head(1, Rules.V4), rows).bytes();
    pack(2, Rules.V4);

    EntryPacking.Opened own = owner.read(ByteBuffer.wrap(packed));
    assertThat(own.rows()).isSameAs(rows);
    assertThat(encode(own)).isEqualTo(plain(1, Rules.V4));
    assertThat(encode(owner.read(ByteBuffer.wrap(lost)))).isEqualTo(plain(0, Rules.V4));
  }

  @Test
  void packsNothingThatTheReleaseBeforeMayRead() {
    byte[] logged = pack(0, Rules.V3).bytes();

    assertThat(logged).isEqualTo(plain(0, Rules.V3));
    assertThat(encode(owner.read(ByteBuffer.wrap(logged)))).isEqualTo(logged);
  }

  @Test
  void aBatchThatIsGivenBackIsRuinedAndLentAgainWhileThereIsRoom() {
    byte[] rows = rows(0);
    PositionBatch first = new PositionBatch().append(rows, 0, rows.length);
    byte[] kept = first.array();
    var pool = new BatchPool(first.heldBytes());

    pool.giveBack(first);
    pool.giveBack(new PositionBatch().append(rows, 0, rows.length));

    assertThat(Arrays.copyOf(kept, rows.length)).containsOnly(-1);
    assertThat(pool.take()).isSameAs(first);
    assertThat(pool.take().heldBytes()).isZero();
  }

  private EntryPacking.Packed pack(long number, Rules rules) {
    return packer.pack(head(number, rules), packer.gather(List.of(rows(number))));
  }

  private static byte[] rows(long number) {
    var rows = new PositionWriter();
    for (int van = 0; van < 100; van++) {
      rows.add(Position.of("acme", "van-" + van, number, 1_000, 52, 21));
    }
    return rows.toByteArray();
  }

  private static Entry head(long number, Rules rules) {
    var waits = new WaitTime(0, Map.of(), Set.of());
    return new Entry(
        1, number, SlotRange.ALL, 1, 1, waits, Tick.Portion.UNMETERED, List.of(), rules);
  }

  private static byte[] plain(long number, Rules rules) {
    var out = new ByteWriter();
    head(number, rules).writeTo(out);
    return out.raw(rows(number)).toByteArray();
  }

  private static byte[] encode(EntryPacking.Opened read) {
    try (read) {
      var out = new ByteWriter();
      read.entry().writeTo(out);
      PositionBatch rows = read.rows();
      out.raw(rows.array(), rows.offset(0), rows.rowBytes());
      assertThat(read.plainBytes()).isEqualTo(out.size());
      return out.toByteArray();
    }
  }
}
