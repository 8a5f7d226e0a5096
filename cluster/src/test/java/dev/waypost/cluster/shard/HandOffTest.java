package dev.waypost.cluster.shard;

import static java.util.stream.IntStream.empty;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.waypost.store.SegmentId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HandOffTest {
  private static final List<Command> CUT = List.of(new Command.Checkpoint(true, true));

  private VanShard owner;
  private VanShard standby;

  @BeforeEach
  void start(@TempDir Path owners, @TempDir Path standbys) throws IOException {
    owner = new VanShard(owners, 3);
    standby = new VanShard(standbys, 3);
    owner.log(List.of(), range(0, 7));
    standby.log(List.of(), range(0, 7));
  }

  @Test
  void aStandbyThatCopiesEndsWithTheOwnersStateAndFiles() throws IOException {
    owner.log(List.of(new Command.Note("sink", new byte[] {7})), range(7, 16));
    owner.log(CUT, range(16, 27));
    owner.handOffTo(standby);
    owner.session++;
    owner.refusesBacklog = true;
    owner.log(List.of(new Command.Retire(VanShard.OPERATOR, "van")), range(27, 36));
    owner.log(List.of(), empty());
    owner.refusesBacklog = false;
    owner.log(List.of(), range(36, 47));
    owner.handOffTo(standby);

    owner.log(CUT, range(47, 60));
    standby.log(CUT, range(47, 60));

    assertThat(standby.checkpoint()).isEqualTo(owner.checkpoint());
    assertThat(owner.history().segments()).hasSize(4);
    for (SegmentId segment : owner.history().segments()) {
      assertThat(standby.history().folder().file(segment))
          .hasSameBinaryContentAs(owner.history().folder().file(segment));
    }
  }

  @Test
  void noneLeadsPastAnEntryThatCannotBeCopied() throws IOException {
    owner.log(List.of(), range(7, 9));
    owner.log(List.of(new Command.Import(new byte[0])), empty());
    owner.log(List.of(), range(9, 12));

    assertThatIllegalStateException().isThrownBy(() -> owner.handOffTo(standby));
  }
}
