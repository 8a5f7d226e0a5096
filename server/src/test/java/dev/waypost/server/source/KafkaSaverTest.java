package dev.waypost.server.source;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.malformed.MalformedList;
import dev.waypost.server.message.WayIn;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.source.KafkaPlace.Sender;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaSaverTest implements KafkaStrandings.Cluster {
  private final KafkaSaver saver =
      new KafkaSaver(
          this::submit,
          this,
          new WayIn("kafka", new MalformedList(() -> 0), new SimpleMeterRegistry()));
  private final List<String> submitted = new ArrayList<>();
  private boolean failsHere = true;
  private boolean failsElsewhere = true;

  @Test
  void aShardWithNoQuorumStopsOnlyItsOwnDevices() {
    assertThat(save("stranded", "van")).containsExactly(new Sender("acme", "stranded"));
    assertThat(submitted).contains("van");

    submitted.clear();
    saver.strandings().review();
    assertThat(save("stranded", "van")).containsExactly(new Sender("acme", "stranded"));
    assertThat(submitted).containsExactly("van");

    failsHere = false;
    failsElsewhere = false;
    saver.strandings().review();
    saver.strandings().review();
    assertThat(save("stranded", "van")).isEmpty();
    assertThat(submitted).containsExactly("van", "stranded", "van");
  }

  @Test
  void aReaderGivesUpOnAShardThatOthersCanSaveTo() {
    failsElsewhere = false;
    assertThatThrownBy(() -> save("stranded", "van")).hasMessageContaining("cannot save");
    assertThat(saver.isStuck()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "no no no silent silent, true",
    "no no silent silent, true",
    "no silent silent, false",
    "no no no no yes, false"
  })
  void aShardIsStrandedOnlyIfHalfOfTheNodesFailAndNoneSucceeds(String answers, boolean stranded) {
    List<CompletableFuture<Boolean>> canSave =
        Arrays.stream(answers.split(" "))
            .<CompletableFuture<Boolean>>map(
                answer ->
                    answer.equals("silent")
                        ? failedFuture(new IllegalStateException())
                        : completedFuture(answer.equals("yes")))
            .toList();
    assertThat(KafkaTrials.allFail(canSave)).isCompletedWithValue(stranded);
  }

  @Override
  public SlotRange shardAt(int slot) {
    return new SlotRange(slot, slot + 1);
  }

  @Override
  public CompletableFuture<Boolean> isStranded(PositionWriter row) {
    return completedFuture(failsElsewhere);
  }

  private Set<Sender> save(String... devices) {
    var rows = new PositionWriter();
    for (String device : devices) {
      rows.add(Position.of("acme", device, 1, 1, 52, 21));
    }
    return saver.save(rows, false, () -> {}).keySet();
  }

  private CompletableFuture<Void> submit(PositionWriter rows) {
    List<String> devices = new ArrayList<>();
    for (PositionCursor row = rows.cursor(); row.next(); ) {
      devices.add(row.device());
    }
    submitted.addAll(devices);
    return failsHere && devices.contains("stranded")
        ? failedFuture(Problem.unavailable("its shard has no quorum"))
        : completedFuture(null);
  }
}
