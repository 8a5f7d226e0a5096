package dev.waypost.cluster.shard;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.EditIndex;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import dev.waypost.record.Archive;
import dev.waypost.record.Dossiers;
import dev.waypost.record.KeptExits;
import dev.waypost.record.Recomputed;
import dev.waypost.record.ReviewVerdict;
import dev.waypost.record.Reviewer;
import dev.waypost.record.Reviewer.Thrift;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.Archived;
import dev.waypost.store.Erased;
import dev.waypost.store.ErasedVisits;
import dev.waypost.store.Hours;
import dev.waypost.store.LostSegments;
import dev.waypost.store.Manifest;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.SegmentId;
import dev.waypost.store.Selection;
import dev.waypost.store.ShardHistory;
import dev.waypost.store.Visit;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/// One shard's state, with no log. Its van is in every depot from position 5 to 9 of every ten.
final class VanShard {
  static final String OPERATOR = "acme";
  private static final long START_MILLIS = 1_800_000_000_000L;

  long nowMillis = START_MILLIS + 3_600_000;
  long session = 1;
  boolean refusesBacklog;

  private final Path folder;
  private final CatalogWriter zones = CatalogWriter.inMemory();

  private ShardState shard;

  VanShard(Path folder, int depots) throws IOException {
    this(
        folder,
        true,
        IntStream.range(0, depots)
            .mapToObj(i -> Zone.of(OPERATOR, "depot-" + i, Shape.circle(21, 52, 200)))
            .toList());
  }

  VanShard(Path folder, boolean strict, List<Zone> all) throws IOException {
    this(folder, new OperatorSettings(OPERATOR, strict), all);
  }

  VanShard(Path folder, OperatorSettings settings, List<Zone> all) throws IOException {
    this.folder = folder;
    zones.configure(settings);
    zones.edit(1_000, all);
    open(ShardState.empty(SlotRange.ALL, zones.catalog()));
  }

  ShardState state() {
    return shard;
  }

  ShardHistory history() {
    return shard.history();
  }

  Set<String> notes() {
    return shard.notes().keySet();
  }

  /// Goes on from a checkpoint.
  void reopen() throws IOException {
    open(shard.capture());
  }

  /// Goes on with a hole in the place of the newest segment of alerts, as if its object was lost.
  void loseNewestAlerts() throws IOException {
    history().cut();
    ShardState.Image image = shard.capture();
    Preamble whole = image.preamble();
    Manifest manifest = whole.manifest();
    List<SegmentId> alerts = new ArrayList<>(manifest.alerts().segments());
    var hours = new Hours(List.of(new Hours.Run(0, 1)));
    alerts.add(alerts.removeLast().with(new Archived("s3://lost", 1, 4096, hours, false)));
    var listed =
        new Manifest(
            manifest.slots(),
            manifest.stamp(),
            manifest.positions(),
            new Manifest.Series(alerts, manifest.alerts().headAfterStamp()),
            manifest.alertsDroppedStamp(),
            manifest.purged(),
            manifest.lengths());
    Manifest rest = new LostSegments(listed, List.of(), new SegmentFolder(folder)).replace();
    open(image, new Preamble(whole.ledger(), whole.notes(), rest));
  }

  byte[] checkpoint() throws IOException {
    var bytes = new ByteArrayOutputStream();
    shard.capture().writeTo(bytes);
    return bytes.toByteArray();
  }

  ShardEngine engine() {
    return shard.engine();
  }

  /// Both steps, as an owner takes them.
  void erase(Erasure order) throws IOException {
    log(List.of(new Command.Erase(order)), IntStream.empty());
    while (!logged(order).isHidden()) {
      log(List.of(nextRemovals(order, 2_000)), IntStream.empty());
    }
  }

  Command.RemoveVisits nextRemovals(Erasure order, int most) throws IOException {
    AlertPlace from = ErasureNotes.unannounced(shard.notes(), order.id());
    Set<String> open =
        order.device() == null ? Set.of() : ErasureNotes.openEpisodes(engine(), order);
    return new Command.RemoveVisits(
        order.id(),
        ErasedVisits.of(
                logged(order), history().visits(), open, new KeptExits(host()), from, most, 1)
            .getFirst());
  }

  Erased.Logged logged(Erasure order) {
    return requireNonNull(history().erased().withId(order.id()));
  }

  List<Alert> alerts() throws IOException {
    return AlertCursor.over(
            history()
                .alerts()
                .read(OPERATOR, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 9_999)
                .groups())
        .drain();
  }

  List<Visit> closedVisits() throws IOException {
    return history()
        .visits()
        .read(Selection.of(OPERATOR), SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 9_999)
        .visits();
  }

  /// Lets every wait end, and logs the reviews that are due.
  void settle() throws IOException {
    for (int round = 0; round < 3; round++) {
      nowMillis += 1_000_000;
      log(List.of(), IntStream.empty());
      log(List.of(new Command.Correct(reviewIfDue().stream().toList())), IntStream.empty());
    }
  }

  ReviewVerdict review() throws IOException {
    return reviewIfDue().orElseThrow();
  }

  private Reviewer.Host host() {
    return new Reviewer.Host() {
      @Override
      public Archive archive() {
        return new Archive(
            shard.history(),
            shard.history().visits(),
            new EditIndex(zones.catalog()),
            new Recomputed(shard.notes()),
            _ -> Long.MIN_VALUE,
            true);
      }

      @Override
      public Dossiers dossiers() {
        return shard.dossiers();
      }

      @Override
      public <T> T betweenEntries(Function<Reviewer.Moment, T> question) {
        return question.apply(
            new Reviewer.Moment(
                shard.engine().queries(),
                shard.engine().rules(),
                shard.ledger().stamp(),
                zones.catalog().version(),
                false));
      }
    };
  }

  private Optional<ReviewVerdict> reviewIfDue() throws IOException {
    return new Reviewer(host())
        .review(new Reviewer.Case(OPERATOR, "van"), 0, Thrift.NONE)
        .map(Reviewer.Result::verdict);
  }

  /// Each row has a `floor`, so that no gap is waited for.
  void log(List<Command> commands, IntStream seqs) throws IOException {
    apply(entryOf(commands, seqs));
  }

  /// As an owner logs them.
  void send(List<Position> positions) throws IOException {
    var rows = new PositionWriter();
    positions.forEach(rows::add);
    send(rows);
  }

  void send(PositionWriter rows) throws IOException {
    applySifted(entryOf(List.of(), rows));
  }

  /// An owner sifts what it logs.
  void logAsOwner(Command command) throws IOException {
    applySifted(entryOf(List.of(command), IntStream.empty()));
  }

  private byte[] entryOf(List<Command> commands, IntStream seqs) {
    var rows = new PositionWriter();
    byte[] key = DeviceKey.of(OPERATOR, "van");
    seqs.forEach(
        seq ->
            rows.add(
                key,
                0,
                Position.ABSENT,
                seq,
                timeOf(seq),
                seq % 10 >= 5 ? 520_000_000 : 520_100_000,
                210_000_000,
                Position.UNKNOWN,
                Position.UNKNOWN,
                seq,
                Position.ABSENT));
    return entryOf(commands, rows);
  }

  private byte[] entryOf(List<Command> commands, PositionWriter rows) {
    nowMillis += 1000;
    var waits =
        new WaitTime(
            shard.ledger().isEmpty() ? 0 : Math.max(0, nowMillis - history().lastMicros() / 1000),
            Map.of(),
            refusesBacklog ? Set.of(OPERATOR) : Set.of());
    var bytes = new ByteWriter();
    new Entry(
            session,
            0,
            SlotRange.ALL,
            nowMillis * 1000,
            zones.catalog().version(),
            waits,
            Tick.Portion.UNMETERED,
            commands,
            Rules.CURRENT)
        .writeTo(bytes);
    return bytes.raw(rows.toByteArray()).toByteArray();
  }

  private void applySifted(byte[] entry) throws IOException {
    try (var read = new EntryPacking().read(ByteBuffer.wrap(entry))) {
      var all = new ErasedArrivals.Rows(read.entry(), read.rows());
      ErasedArrivals.Rows left = shard.erasures().arrivals().sift(all);
      var _ = shard.apply(left.entry(), left.rows());
    }
  }

  private void apply(byte[] entry) throws IOException {
    var in = new ByteReader(entry);
    var _ = shard.apply(Entry.readFrom(in), in);
  }

  private void open(ShardState.Image image) throws IOException {
    open(image, image.preamble());
  }

  private void open(ShardState.Image image, Preamble preamble) throws IOException {
    var bytes = new ByteArrayOutputStream();
    image.engine().writeTo(bytes);
    var history =
        ShardHistory.open(
            new SegmentFolder(folder), SlotRange.ALL, preamble.manifest(), Runnable::run);
    shard = new ShardState(preamble, history, _ -> zones.catalog(), Spill.HEAP);
    shard.loadEngine(new ByteArrayInputStream(bytes.toByteArray()));
  }

  static long timeOf(int seq) {
    return START_MILLIS + 10_000L * seq;
  }
}
