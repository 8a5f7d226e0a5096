package dev.waypost.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BallotTest {
  private static final Voter A = Voter.founder(TestGroup.A);
  private static final Voter B = Voter.founder(TestGroup.B);

  @Test
  void eachTermHasOneVoteAlsoAcrossARestart(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("flushed");
    FlushMark.create(file);
    Ballot ballot = open(file);
    assertThat(ballot.cast(3, A)).isTrue();
    assertThat(ballot.cast(3, A)).isTrue();
    assertThat(ballot.cast(3, B)).isFalse();
    assertThat(ballot.cast(2, B)).isFalse();

    Ballot restarted = open(file);
    assertThat(restarted.cast(3, B)).isFalse();
    assertThat(restarted.cast(4, B)).isTrue();
  }

  private static Ballot open(Path file) throws IOException {
    FlushMark mark = FlushMark.open(file);
    return new Ballot(mark, mark.term(), _ -> {});
  }
}
