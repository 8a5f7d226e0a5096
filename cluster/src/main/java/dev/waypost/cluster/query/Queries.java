package dev.waypost.cluster.query;

import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.engine.DevicePlace;
import dev.waypost.engine.DeviceStatus;
import dev.waypost.engine.EditCensus;
import dev.waypost.engine.EditStatus;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/// Answers about devices and their history, from replicas that are confirmed to be current. Calls
/// block, and throw [UnansweredException] if a shard that is needed cannot answer.
///
/// A `cursor` is null for the first page, and after that the one from the page before.
public final class Queries {
  record DeviceQuestion(String operator, String device) {}

  record DeviceAnswer(@Nullable DeviceStatus status) {}

  record BoxQuestion(
      String operator, int westE7, int southE7, int eastE7, int northE7, int limit) {}

  record BoxAnswer(List<DevicePlace> devices) {}

  record OperatorQuestion(@Nullable String operator, long version) {}

  record Names(List<String> names) {}

  private static final Method<String, Names> OPERATORS =
      new Method<>("operators/1", String.class, Names.class);
  private static final Method<DeviceQuestion, DeviceAnswer> DEVICE =
      new Method<>("device/1", DeviceQuestion.class, DeviceAnswer.class);
  private static final Method<BoxQuestion, BoxAnswer> BOX =
      new Method<>("box/1", BoxQuestion.class, BoxAnswer.class);
  private static final Method<OperatorQuestion, EditStatus> EDIT =
      new Method<>("edit/1", OperatorQuestion.class, EditStatus.class);
  private static final Method<OperatorQuestion, Integer> WAITING =
      new Method<>("waiting/1", OperatorQuestion.class, Integer.class);

  private static final Method<OperatorQuestion, Boolean> RECLASSIFY =
      new Method<>("reclassify/1", OperatorQuestion.class, Boolean.class);

  private final Scatter scatter;

  /// There is one on each node, since it also answers the others.
  public Queries(Shards shards) {

    scatter = new Scatter(shards, Duration.ofSeconds(10));
    scatter.serve(PositionSteps.METHOD, PositionSteps::answer);
    scatter.serve(VisitSteps.ALL, VisitSteps::all);
    scatter.serve(VisitSteps.OPEN, VisitSteps::open);
    scatter.serve(
        DEVICE,
        (shard, q) ->
            shard.withEngine(
                engine ->
                    new DeviceAnswer(
                        engine.queries().device(q.operator(), q.device()).orElse(null))));
    scatter.serve(
        BOX,
        (shard, q) ->
            shard.withEngine(
                engine ->
                    new BoxAnswer(
                        engine
                            .queries()
                            .devicesIn(
                                q.operator(),
                                q.westE7(),
                                q.southE7(),
                                q.eastE7(),
                                q.northE7(),
                                q.limit()))));
    scatter.serve(
        OPERATORS,
        (shard, _) -> shard.withEngine(engine -> new Names(engine.queries().operators())));
    scatter.serve(EDIT, (shard, q) -> editStatus(shard, q.operator(), q.version()));
    scatter.serve(
        RECLASSIFY,
        (shard, q) ->
            Peers.await(shard.reclassify(q.operator(), q.version()).thenApply(_ -> true)));
    scatter.serve(
        WAITING, (shard, q) -> shard.withEngine(engine -> engine.queries().waiting(q.operator())));
  }

  private static EditStatus editStatus(Shard shard, @Nullable String operator, long version) {
    EditCensus census = shard.withEngine(engine -> engine.queries().edit(operator, version));
    while (true) {
      EditStatus status = shard.<@Nullable EditStatus>withEngine(_ -> census.advance());
      if (status != null) {
        return status;
      }
      LockSupport.parkNanos(
          100_000); // The lock is not fair, so an entry needs a moment to take it.
    }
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
  /// to keep together open visits that are read at one moment.
  public Page<List<Visit>> visits(Selection selection, @Nullable String cursor, int limit) {
    return joined(Walk.page(scatter, VisitSteps.ALL, Tokens.VISITS, selection, cursor, limit));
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
        page.items().stream().flatMap(step -> step.visits().stream()).toList(), page.cursor());
  }

  /// Where a device is and what it waits for, if it has ever been heard.
  public Optional<DeviceStatus> device(String operator, String device) {
    return Optional.ofNullable(
        scatter
            .at(DeviceKey.slot(operator, device), DEVICE, new DeviceQuestion(operator, device))
            .value()
            .status());
  }

  /// Up to `limit` of the devices in a box. If there are more, they are an even sample.
  public List<DevicePlace> devicesIn(
      String operator, int westE7, int southE7, int eastE7, int northE7, int limit) {
    // Twice a shard's share and some more is almost never too few, since devices are spread by
    // hash.
    int share = Math.min(limit, 2 * limit / Math.max(1, scatter.shards().ranges().size()) + 16);
    return scatter
        .all(BOX, new BoxQuestion(operator, westE7, southE7, eastE7, northE7, share))
        .stream()
        .flatMap(answer -> answer.devices().stream())
        .limit(limit)
        .toList();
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

  /// How many devices, of one operator or all, have positions that are saved but not yet judged.
  public long waiting(@Nullable String operator) {
    return scatter.all(WAITING, new OperatorQuestion(operator, 0)).stream()
        .mapToLong(Integer::longValue)
        .sum();
  }
}
