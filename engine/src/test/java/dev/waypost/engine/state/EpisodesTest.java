package dev.waypost.engine.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.testing.Seeds;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class EpisodesTest {
  private record Open(int revision, int number, long seq, boolean lingered) {}

  /// The number open swells to hundreds and drains again, so holes gather and arrays are resized.
  @Test
  void holdsWhatASortedMapDoesThroughCopiesAndSnapshots() {
    long seed = Seeds.ofThisRun();
    Random random = new Random(seed);
    Map<Integer, Open> expected = new TreeMap<>();
    Episodes episodes = new Episodes(0);
    for (int round = 0; round < 400; round++) {
      double openShare = round / 50 % 2 == 0 ? 0.9 : 0.02;
      for (int i = 0; i < 40; i++) {
        int zone = random.nextInt(400);
        int revision = round < 100 || random.nextBoolean() ? zone : 1_000 + random.nextInt(1_000);
        int pair = episodes.find(zone);
        Open old = expected.get(zone);
        if (random.nextDouble() < openShare) {
          int number = revision == zone ? 1 : 7;
          int opened = episodes.open(zone, revision, number, 3, round, 1_000L * round, -round, -7);
          assertThat(opened == Episodes.NONE).as("seed %d", seed).isEqualTo(old != null);
          expected.putIfAbsent(zone, new Open(revision, number, round, false));
        } else if (old != null && revision > old.revision && random.nextInt(4) == 0) {
          episodes.setRevision(pair, revision);
          episodes.setLingered(pair);
          expected.put(zone, new Open(revision, old.number, old.seq, true));
        } else if (old != null) {
          episodes.close(pair);
          expected.remove(zone);
        }
      }
      long digest = episodes.digest();
      episodes = random.nextInt(10) == 0 ? reread(episodes) : episodes.copy(0);
      assertThat(episodes.digest()).as("seed %d", seed).isEqualTo(digest);
      assertThat(contents(episodes)).as("seed %d", seed).containsExactlyEntriesOf(expected);
    }
  }

  @Test
  void closingAPairTwiceIsRefusedAndLeavesItReadable() {
    Episodes episodes = new Episodes(0);
    episodes.open(1, 1, 1, 0, 1, 1_000, 0, 0);
    int pair = episodes.open(2, 2, 1, 0, 1, 1_000, 0, 0);
    episodes.close(pair);

    assertThatIllegalStateException().isThrownBy(() -> episodes.close(pair));
    assertThat(reread(episodes).zones()).containsExactly(1);
  }

  /// From the second of two snapshots, which may reuse the bytes of the first.
  private static Episodes reread(Episodes episodes) {
    episodes.writeTo(new StateWriter());
    StateWriter out = new StateWriter();
    (episodes.canPack() ? episodes.packed() : episodes).writeTo(out);
    Episodes read =
        Episodes.readFrom(
            new ByteReader(out.bytes.toByteArray()),
            out.blocks.stream().map(block -> MemorySegment.ofArray(block.open())).iterator()::next,
            0);
    return read.isPacked() ? read.unpacked().copy(0) : read;
  }

  private static Map<Integer, Open> contents(Episodes episodes) {
    Map<Integer, Open> contents = new TreeMap<>();
    for (int zone : episodes.zones()) {
      int pair = episodes.find(zone);
      long seq = episodes.openingSeq(pair);
      assertThat(episodes.enteredAtMillis(pair)).isEqualTo(1_000 * seq);
      assertThat(episodes.openingUnobservedDs(pair)).isEqualTo(-seq);
      assertThat(episodes.openingUnobservedRest(pair)).isEqualTo(-7);
      contents.put(
          zone,
          new Open(
              episodes.revision(pair), episodes.openingNumber(pair), seq, episodes.lingered(pair)));
    }
    return contents;
  }
}
