package dev.waypost.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogWriterTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "raftlog.segmented.SegmentedRaftLogOutputStream",
        "storage.RaftStorageMetadataFileImpl"
      })
  void oursTakesThePlaceOfRatiss(String name) throws ClassNotFoundException {
    Class<?> loaded = Class.forName("org.apache.ratis.server." + name);
    assertThat(loaded.getProtectionDomain().getCodeSource())
        .isEqualTo(RaftHost.class.getProtectionDomain().getCodeSource());
  }
}
