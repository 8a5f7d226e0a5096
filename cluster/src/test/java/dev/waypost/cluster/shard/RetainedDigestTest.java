package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.store.Retention;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetainedDigestTest {
  @TempDir Path owners;
  @TempDir Path followers;

  @Test
  void replicasAgreeThoughARetentionDropsFilesOfOnlyOne() throws IOException {
    var owner = new VanShard(owners, 1);
    var follower = new VanShard(followers, 1);
    List<VanShard> both = List.of(owner, follower);
    for (VanShard each : both) {
      each.log(List.of(), IntStream.range(0, 20));
    }
    owner.history().cut();
    var retention = new Retention(owner.history().lastStamp(), 0, 0, Map.of());
    assertThat(owner.history().isChangedBy(retention)).isTrue();
    assertThat(follower.history().isChangedBy(retention)).isFalse();

    for (VanShard each : both) {
      each.log(List.of(new Command.Retain(retention)), IntStream.empty());
      each.log(List.of(), IntStream.range(20, 30));
    }

    assertThat(follower.engine().digest()).isEqualTo(owner.engine().digest());
  }
}
