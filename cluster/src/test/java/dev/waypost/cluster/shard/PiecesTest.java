package dev.waypost.cluster.shard;

import static dev.waypost.cluster.shard.VanShard.OPERATOR;
import static dev.waypost.cluster.shard.VanShard.timeOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.ByteWriter;
import dev.waypost.model.Erasure;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A backlog moves the starts of so many open stays that their verdict fits in no one command.
class PiecesTest {
  private static final int DEPOTS = 13_000;

  @TempDir Path folder;

  private VanShard shard;
  private List<Command> pieces;

  @BeforeEach
  void logTheFirstPiece() throws IOException {
    shard = new VanShard(folder, DEPOTS);
    shard.log(List.of(), IntStream.of(1, 2, 8, 9));
    shard.log(List.of(), IntStream.rangeClosed(3, 7));
    shard.nowMillis += 600_000;
    shard.log(List.of(), IntStream.empty());
    pieces = Pieces.of(new Command.Correct(List.of(shard.review())));
    assertThat(pieces).hasSize(2);
    log(pieces.getFirst());
  }

  @Test
  void theLastPieceCorrectsThemAllEvenAfterACheckpoint() throws IOException {
    shard.reopen();
    log(pieces.getLast());
    assertThatNoPieceWaits();
    assertThat(startsAfterLeaving()).containsExactly(timeOf(5));
  }

  @Test
  void aNewOwnerDropsWhatWasBegunAndNothingIsCorrectedInPart() throws IOException {
    shard.session++;
    assertThat(startsAfterLeaving()).containsExactly(timeOf(8));
    assertThatNoPieceWaits();
  }

  @Test
  void anErasureLeavesNoPiece() throws IOException {
    log(
        new Command.Erase(
            new Erasure("1", OPERATOR, "van", timeOf(1), timeOf(2), shard.nowMillis)));
    assertThatNoPieceWaits();

    log(pieces.getLast());
    assertThatNoPieceWaits();
  }

  private void assertThatNoPieceWaits() {
    assertThat(shard.notes()).noneMatch(key -> key.startsWith("piece/"));
  }

  private void log(Command command) throws IOException {
    var bytes = new ByteWriter();
    command.writeTo(bytes);
    assertThat(bytes.size()).as("what an owner takes").isLessThanOrEqualTo(256 << 10);
    shard.log(List.of(command), IntStream.empty());
  }

  private List<Long> startsAfterLeaving() throws IOException {
    shard.log(List.of(), IntStream.of(10));
    List<Visit> visits =
        shard
            .history()
            .visits()
            .read(
                Selection.of(OPERATOR), SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 4 * DEPOTS)
            .visits();
    assertThat(visits.size()).isEqualTo(DEPOTS);
    return visits.stream().map(Visit::enteredAtMillis).distinct().toList();
  }
}
