package dev.waypost.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.junit.jupiter.api.Test;

class LogWriterTest {
  @Test
  void oursTakesThePlaceOfRatiss() {
    assertThat(SegmentedRaftLogOutputStream.class.getProtectionDomain().getCodeSource())
        .isEqualTo(RaftHost.class.getProtectionDomain().getCodeSource());
  }
}
