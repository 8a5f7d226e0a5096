package dev.waypost.cluster.shard;

import static dev.waypost.cluster.shard.VanShard.OPERATOR;
import static dev.waypost.cluster.shard.VanShard.timeOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.Correction;
import dev.waypost.store.ErasedVisits;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasureNotesTest {
  @TempDir Path folder;

  private VanShard shard;

  @BeforeEach
  void found() throws IOException {
    shard = new VanShard(folder, 1);
  }

  @Test
  void repeatedStepsAnnounceEachVisitOnce() throws IOException {
    shard.log(List.of(), IntStream.rangeClosed(1, 42));
    Erasure order = order(17, 27);
    shard.log(List.of(new Command.Erase(order)), IntStream.of(20));
    List<ErasedVisits.Removal> visits = visitsOf(order);
    shard.log(List.of(new Command.EraseVisits("1", visits.subList(0, 1), false)), IntStream.of(21));
    shard.reopen();
    erase(order);
    erase(order);

    List<Correction.Kind> kinds = new ArrayList<>();
    byte[] changes =
        shard
            .history()
            .visits()
            .changes(OPERATOR, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 99)
            .groups();
    for (var group = AlertCursor.over(changes); group.next(); ) {
      kinds.add(Correction.at(group).kind());
    }
    assertThat(kinds).map(Enum::name).containsExactly("STANDS", "STANDS", "ERASED", "ERASED");
    assertThat(alertSeqs()).containsExactly(5L, 10L, 35L, 40L);
    assertThat(shard.history().openPositions()).as("saved between the steps").isZero();
  }

  @Test
  void theEnterOfAnOpenStayGoesThoughItIsBeforeThePeriod() throws IOException {
    shard.log(List.of(), IntStream.rangeClosed(1, 19));
    erase(order(17, 18));
    shard.log(List.of(), IntStream.of(20));
    assertThat(alertSeqs()).containsExactly(5L, 10L);
  }

  @Test
  void aReviewBringsNoErasedVisitBackAndStillCorrectsOthers() throws IOException {
    shard.log(List.of(), IntStream.rangeClosed(1, 62).filter(seq -> seq < 43 || seq > 51));
    erase(order(17, 27));
    shard.log(List.of(), IntStream.rangeClosed(43, 51));
    shard.nowMillis += 600_000;
    shard.log(List.of(), IntStream.empty());
    shard.log(List.of(new Command.Correct(List.of(shard.review()))), IntStream.empty());

    assertThat(
            shard
                .history()
                .visits()
                .read(Selection.of(OPERATOR), SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 99)
                .visits())
        .map(Visit::enteredAtMillis)
        .containsExactlyInAnyOrder(timeOf(5), timeOf(35), timeOf(45), timeOf(55));
  }

  @Test
  void importedRowsOfThePeriodNeverReachTheLog() throws IOException {
    erase(order(17, 27));
    var rows = new PositionWriter();
    IntStream.of(16, 17, 27)
        .forEach(seq -> rows.add(Position.of(OPERATOR, "van", seq, timeOf(seq), 52, 21)));
    shard.logAsOwner(new Command.Import(rows.toByteArray()));
    assertThat(shard.history().openPositions()).isEqualTo(2);
  }

  private Erasure order(int fromSeq, int toSeq) {
    return new Erasure("1", OPERATOR, "van", timeOf(fromSeq), timeOf(toSeq), shard.nowMillis);
  }

  private void erase(Erasure order) throws IOException {
    shard.log(List.of(new Command.Erase(order)), IntStream.empty());
    shard.log(
        List.of(new Command.EraseVisits(order.id(), visitsOf(order), true)), IntStream.empty());
  }

  private List<ErasedVisits.Removal> visitsOf(Erasure order) throws IOException {
    return ErasedVisits.of(
        Objects.requireNonNull(shard.history().erased().withId(order.id())),
        shard.history().visits());
  }

  private List<Long> alertSeqs() throws IOException {
    byte[] groups =
        shard
            .history()
            .alerts()
            .read(OPERATOR, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 99)
            .groups();
    return AlertCursor.over(groups).drain().stream().map(Alert::seq).toList();
  }
}
