package dev.waypost.cluster.query;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.limit.Shares;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.Corrector;
import dev.waypost.engine.query.DevicePlace;
import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.query.EditStatus;
import dev.waypost.engine.query.EngineQuestions;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Provision;
import dev.waypost.model.SlotRange;
import dev.waypost.record.Reviewer;
import dev.waypost.record.Unjudged;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Answers about devices and their history, from replicas that are confirmed to be current. Calls
/// block, and throw [UnansweredException] if a shard that is needed cannot answer.
///
/// A `cursor` is null for the first page, and after that the one from the page before.
public final class ClusterQueries {
  /// Roughly what a visit or a device's place takes on the heap, on its way to a reader.
  public static final long BYTES_PER_VISIT = 600;

  /// What came of an order to retire a device.
  public enum Retiring {
    UNKNOWN,
    /// It is logged. The device waits for its turn, or has reported again since.
    ORDERED,
    DONE
  }

  record DeviceQuestion(String operator, String device) {}

  record DeviceAnswer(@Nullable DeviceStatus status) {}

  record OperatorQuestion(@Nullable String operator, long version) {}

  record Since(@Nullable String operator, long millis) {}

  record Stretches(List<Unjudged> all) {}

  record Names(List<String> names) {}

  private static final Method<String, Names> OPERATORS =
      new Method<>("operators/1", String.class, Names.class);
  private static final Method<DeviceQuestion, DeviceAnswer> DEVICE =
      new Method<>("device/1", DeviceQuestion.class, DeviceAnswer.class);
  private static final Method<Retirements.Question, Retiring> RETIRE =
      new Method<>("retire/1", Retirements.Question.class, Retiring.class);
  private static final Method<OperatorQuestion, EditStatus> EDIT =
      new Method<>("edit/1", OperatorQuestion.class, EditStatus.class);
  private static final Method<OperatorQuestion, Integer> WAITING =
      new Method<>("waiting/1", OperatorQuestion.class, Integer.class);

  private static final Method<Since, Stretches> UNJUDGED =
      new Method<>("unjudged/1", Since.class, Stretches.class);

  private static final Method<OperatorQuestion, Boolean> RECLASSIFY =
      new Method<>("reclassify/1", OperatorQuestion.class, Boolean.class);

  /// Gives the device of a selection's episode, if it finds it.
  private static final Method<Selection, Names> EPISODE =
      new Method<>("episode/1", Selection.class, Names.class);

  private final Scatter scatter;
  private final Control control;
  private final Completeness completeness;
  private final Presumptions presumptions;
  private final Nearest nearest;

  /// There is one on each node, since it also answers the others.
  public ClusterQueries(Shards shards, Shares shares, Control control, Corrector corrector) {
    scatter = new Scatter(shards, Duration.ofSeconds(10));
    this.control = control;
    completeness = new Completeness(scatter);
    ReadTurns turns = shares.turns();
    presumptions = new Presumptions(scatter, turns);
    nearest = new Nearest(scatter, turns);
    var visits = new VisitSteps(shares.memory());
    Function<Walk.Question, String> walker = question -> question.selection().operator();
    scatter.serve(PositionSteps.METHOD, turns, walker, PositionSteps::answer);
    scatter.serve(VisitSteps.ALL, turns, walker, visits::all);
    scatter.serve(VisitSteps.OPEN, turns, walker, visits::open);
    scatter.serve(EPISODE, turns, Selection::operator, ClusterQueries::deviceOfEpisode);
    scatter.serve(PlaceSteps.METHOD, turns, walker, PlaceSteps::answer);
    scatter.serve(
        DEVICE,
        turns,
        DeviceQuestion::operator,
        (shard, q) -> {
          var status =
              shard.withEngine(engine -> engine.queries().device(q.operator(), q.device()));
          status.ifPresent(known -> visits.requireRoom(q.operator(), known.episodes().size()));
          return new DeviceAnswer(status.orElse(null));
        });
    scatter.serve(RETIRE, Retirements::retire);
    scatter.serve(
        OPERATORS,
        (shard, _) -> shard.withEngine(engine -> new Names(engine.queries().operators())));
    scatter.serve(
        EDIT,
        turns,
        q -> Objects.requireNonNullElse(q.operator(), MemoryBudget.NO_OPERATOR),
        (shard, q) -> editStatus(shard, q.operator(), q.version()));
    scatter.serve(
        RECLASSIFY,
        (shard, q) ->
            Peers.await(shard.reclassify(q.operator(), q.version()).thenApply(_ -> true)));
    scatter.serve(
        UNJUDGED,
        (shard, q) -> new Stretches(Unjudged.since(shard.notes(), q.operator(), q.millis())));
    scatter.serve(WAITING, (shard, q) -> waitingIn(shard, corrector, q.operator()));
  }

  /// A device may wait for both its positions and its review. The engine is asked first too, since
  /// the end of a wait can make a review due.
  private static int waitingIn(Shard shard, Corrector corrector, @Nullable String operator) {
    int before = shard.withEngine(engine -> engine.queries().waiting(operator));
    List<Reviewer.Case> unreviewed = corrector.unsettled(shard, operator);
    if (unreviewed.isEmpty()) {
      return before;
    }
    return shard.withEngine(
        engine -> {
          EngineQuestions now = engine.queries();
          long others =
              unreviewed.stream()
                  .filter(each -> !now.countsAsWaiting(each.operator(), each.device()))
                  .count();
          return now.waiting(operator) + (int) others;
        });
  }

  private static Names deviceOfEpisode(Shard shard, Selection one) throws IOException {
    String episode = Objects.requireNonNull(one.episode());
    return new Names(shard.history().visits().deviceOf(one.operator(), episode).stream().toList());
  }

  private static EditStatus editStatus(Shard shard, @Nullable String operator, long version) {
    return Scans.look(shard, engine -> engine.edit(operator, version));
  }

  /// Up to `limit` saved positions, as rows for a `PositionCursor`. Each device's come in the order
  /// in which they arrived.
  public Page<byte[]> positions(Selection selection, @Nullable String cursor, int limit) {
    Page<List<PositionSteps.Rows>> page =
        Walk.page(scatter, PositionSteps.METHOD, Tokens.POSITIONS, selection, cursor, limit);
    var rows = new ByteWriter();
    page.items().forEach(step -> rows.raw(step.rows()));
    return new Page<>(rows.toByteArray(), page.cursor());
  }

  /// The visits, finished or not, that overlap the selection's period. A page passes `limit` only
  /// to keep together one device's open visits, or those that ended while it was read.
  public Page<List<Visit>> visits(Selection selection, @Nullable String cursor, int limit) {
    Selection narrowed = cursor == null ? withDeviceOfEpisode(selection) : selection;
    return joined(Walk.page(scatter, VisitSteps.ALL, Tokens.VISITS, narrowed, cursor, limit));
  }

  /// An episode's name does not show its shard, and all others would search their open visits.
  private Selection withDeviceOfEpisode(Selection selection) {
    if (selection.episode() == null
        || selection.device() != null
        || !Level.rules(control.view()).has(Provision.ALERT_SEGMENTS_ARE_INDEXED)) {
      return selection;
    }
    return scatter
        .any(EPISODE, selection, found -> !found.names().isEmpty())
        .map(found -> selection.withDevice(found.names().getFirst()))
        .orElse(selection);
  }

  /// The same, joined into stays across gaps of up to this length.
  public JoinedStays stays(Selection selection, long gapMillis) {
    return new JoinedStays(
        (some, slots, cursor, limit) ->
            joined(Walk.page(scatter, VisitSteps.ALL, Tokens.VISITS, some, slots, cursor, limit)),
        scatter.shards().ranges(),
        selection,
        gapMillis);
  }

  public Presumptions presumptions() {
    return presumptions;
  }

  public Nearest nearest() {
    return nearest;
  }

  public Completeness completeness() {
    return completeness;
  }

  /// Who is in a zone now, as open visits.
  public Page<List<Visit>> occupants(
      String operator, String zone, @Nullable String cursor, int limit) {
    return joined(
        Walk.page(
            scatter,
            VisitSteps.OPEN,
            Tokens.OCCUPANTS,
            Selection.of(operator).withZone(zone),
            cursor,
            limit));
  }

  private static Page<List<Visit>> joined(Page<List<VisitSteps.Visits>> page) {
    return new Page<>(
        page.items().stream().flatMap(VisitSteps.Visits::stream).toList(), page.cursor());
  }

  /// Where a device is and what it waits for, if it has ever been heard.
  public Optional<DeviceStatus> device(String operator, String device) {
    return Optional.ofNullable(
        scatter
            .at(DeviceKey.slot(operator, device), DEVICE, new DeviceQuestion(operator, device))
            .value()
            .status());
  }

  /// The devices that were last seen in any of some boxes. They come in the order of their hashes,
  /// so a page is an even sample.
  public Page<List<DevicePlace>> devicesIn(
      String operator, List<Bounds> boxes, @Nullable String cursor, int limit) {
    Long afterHash = cursor == null ? null : Tokens.DEVICES.read(cursor, ByteReader::i64);
    var slots = new SlotRange(afterHash == null ? 0 : DeviceKey.slot(afterHash), SlotRange.SLOTS);
    List<DevicePlace> found =
        Walk.steps(
                scatter,
                PlaceSteps.METHOD,
                Selection.of(operator),
                new Walk.Area(boxes, afterHash),
                new ArrayDeque<>(List.of(new Walk.Leg(slots, new byte[0]))),
                limit + 1)
            .stream()
            .flatMap(step -> step.places().stream())
            .toList();
    if (found.size() <= limit) {
      return new Page<>(found, null);
    }
    long lastHash = DeviceKey.hash(DeviceKey.of(operator, found.get(limit - 1).device()), 0);
    return new Page<>(found.subList(0, limit), Tokens.DEVICES.write(out -> out.i64(lastHash)));
  }

  /// Has a device retired, and waits a moment for it. Calls with one `request` retire it once.
  public Retiring retire(String operator, String device, UUID request) {
    var question = new Retirements.Question(operator, device, request.toString());
    return scatter.at(DeviceKey.slot(operator, device), RETIRE, question).value();
  }

  /// The operators that have sent a position.
  public List<String> operators() {
    return scatter.all(OPERATORS, "").stream()
        .flatMap(each -> each.names().stream())
        .distinct()
        .toList();
  }

  /// How far the edit that made a catalog version has come, for one operator or all.
  public EditStatus editStatus(@Nullable String operator, long version) {
    return scatter.all(EDIT, new OperatorQuestion(operator, version)).stream()
        .reduce(new EditStatus(0, 0), EditStatus::plus);
  }

  /// Stops waiting for the silent devices of the edit that made a catalog version.
  public void reclassify(@Nullable String operator, long version) {
    scatter.all(RECLASSIFY, new OperatorQuestion(operator, version));
  }

  /// The history of one operator, or of all, that could not be judged, from a time of ours on.
  public List<Unjudged> unjudged(@Nullable String operator, long sinceMillis) {
    return scatter.all(UNJUDGED, new Since(operator, sinceMillis)).stream()
        .flatMap(each -> each.all().stream())
        .distinct()
        .toList();
  }

  /// How many devices, of one operator or all, have positions that are saved but not yet judged, or
  /// whose visits are yet to be corrected.
  public long waiting(@Nullable String operator) {
    return scatter.all(WAITING, new OperatorQuestion(operator, 0)).stream()
        .mapToLong(Integer::longValue)
        .sum();
  }
}
