package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Tick;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EntryPackingTest {
  private final EntryPacking owner = new EntryPacking();
  private final EntryPacking.Packer packer = owner.newPacker();

  @Test
  void aFollowerReadsWhatTheOwnerEncoded() {
    byte[] plain = entry(0, Rules.V4);
    byte[] packed = packer.pack(plain);

    assertThat(packed.length).isLessThan(plain.length / 2);
    assertThat(encode(new EntryPacking().read(ByteBuffer.wrap(packed)))).isEqualTo(plain);
  }

  @Test
  void anOwnerTakesItsOwnRowsButNeverThoseOfAnotherEntry() {
    byte[] lost = packer.pack(entry(0, Rules.V4));
    byte[] plain = entry(1, Rules.V4);
    byte[] packed = packer.pack(plain);
    packer.pack(entry(2, Rules.V4));

    assertThat(owner.read(ByteBuffer.wrap(packed)).rows().array()).isSameAs(plain);
    assertThat(encode(owner.read(ByteBuffer.wrap(lost)))).isEqualTo(entry(0, Rules.V4));
  }

  @Test
  void packsNothingThatTheReleaseBeforeMayRead() {
    assertThat(packer.pack(entry(0, Rules.V3))).isEqualTo(entry(0, Rules.V3));
  }

  private static byte[] entry(long number, Rules rules) {
    var rows = new PositionWriter();
    for (int van = 0; van < 100; van++) {
      rows.add(Position.of("acme", "van-" + van, number, 1_000, 52, 21));
    }
    var waits = new WaitTime(0, Map.of(), Set.of());
    var head =
        new Entry(1, number, SlotRange.ALL, 1, 1, waits, Tick.Portion.UNMETERED, List.of(), rules);
    return encode(new ErasedArrivals.Rows(head, new ByteReader(rows.toByteArray())));
  }

  private static byte[] encode(ErasedArrivals.Rows read) {
    var out = new ByteWriter();
    read.entry().writeTo(out);
    return out.raw(read.rows().raw(read.rows().remaining())).toByteArray();
  }
}
