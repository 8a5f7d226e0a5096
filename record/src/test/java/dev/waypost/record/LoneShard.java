package dev.waypost.record;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Engine;
import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.model.Outcome;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import dev.waypost.record.Reviewer.Thrift;
import dev.waypost.store.AlertLog;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.Correction;
import dev.waypost.store.Erased;
import dev.waypost.store.Retention;
import dev.waypost.store.SegmentId;
import dev.waypost.store.ShardHistory;
import dev.waypost.store.StampClock;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/// An engine, its record and its owner's reviews, on a clock of the test's.
final class LoneShard implements Reviewer.Host {
  private static final long SEGMENT_MILLIS = 20 * 60_000;

  final CatalogWriter zones;
  final Path folder;
  final LocalRecord record;
  final Map<Reviewer.Outcome, Integer> reviews = new EnumMap<>(Reviewer.Outcome.class);
  final List<ReviewVerdict> verdicts = new ArrayList<>();
  Reviewer reviewer;
  boolean reviewing = true;
  Thrift thrift = Thrift.NONE;

  /// While it is, waits stand and nothing is reviewed.
  boolean isDown;

  private boolean hasRetention;
  long keptFromMillis = Long.MIN_VALUE;

  private final Engine engine;
  private final AlertWriter alerts = new AlertWriter();
  private final PositionWriter rows = new PositionWriter();
  private final PositionBatch batch = new PositionBatch();
  private long nowMillis = Town.START_MILLIS;
  private long reviewedMillis;

  LoneShard(CatalogWriter zones, Path folder) throws IOException {
    this(zones, folder, Rules.CURRENT);
  }

  LoneShard(CatalogWriter zones, Path folder, Rules rules) throws IOException {
    this.zones = zones;
    this.folder = folder;
    var pipeline = new Pipeline(zones.catalog(), Spill.HEAP);
    pipeline.world.rules = rules;
    engine = new Engine(pipeline);
    engine.recalls().expect();
    record = new LocalRecord(zones.catalog(), () -> engine, folder);
    reviewer = new Reviewer(this);
  }

  void upgrade() {
    engine.under(Rules.CURRENT);
  }

  long nowMillis() {
    return nowMillis;
  }

  LoneShard deliver(List<Delivery> deliveries) throws IOException {
    for (Delivery each :
        deliveries.stream().sorted(Comparator.comparingLong(Delivery::millis)).toList()) {
      if (each.millis() > nowMillis) {
        tick(nowMillis);
        passUntil(each.millis());
      }
      rows.add(each.position());
    }
    tick(nowMillis);
    return this;
  }

  /// In steps that grow while nothing comes.
  void passUntil(long millis) throws IOException {
    for (long step = 1000; nowMillis < millis; step += step / 4) {
      tick(Math.min(millis, nowMillis + step));
    }
  }

  /// Lets every wait end, and then waits as `send --wait` does.
  LoneShard settle() throws IOException {
    passUntil(nowMillis + 20 * 60_000);
    for (int round = 0; reviewing && !reviewer.unsettled(null).isEmpty(); round++) {
      assertThat(round).as("rounds until settled").isLessThan(100);
      passUntil(nowMillis + 1000);
    }
    return this;
  }

  void retire(String device) throws IOException {
    engine.retire(Town.OPERATOR, device);
    record.retired(DeviceKey.of(Town.OPERATOR, device));
    tick(nowMillis);
  }

  void edit(Zone zone) throws IOException {
    zones.edit(nowMillis, zone.states());
    tick(nowMillis);
  }

  void reclassify() throws IOException {
    engine.reclassify(Town.OPERATOR, zones.catalog().version());
    tick(nowMillis);
  }

  /// All at once, a second from now.
  LoneShard send(List<Position> positions) throws IOException {
    return deliver(positions.stream().map(each -> new Delivery(each, nowMillis + 1000)).toList());
  }

  void importHistory(List<Position> positions) throws IOException {
    var batch = new PositionWriter();
    positions.forEach(batch::add);
    history()
        .addImported(history().lastStamp() + 1, zones.catalog().version(), batch.toByteArray());
    tick(nowMillis);
  }

  /// Its closed visits are not hidden, so none may overlap the period.
  void erase(String device, long fromMillis, long toMillis) throws IOException {
    var order = new Erasure("1", Town.OPERATOR, device, fromMillis, toMillis, nowMillis);
    long stamp = history().lastStamp();
    Dossiers.Ended ended = dossiers().erase(stamp, order, engine);
    var logged =
        new Erased.Logged(
            order,
            stamp,
            stamp,
            Set.copyOf(ended.visits()),
            Map.of(),
            ended.judgedMillis(),
            StampClock.PLAIN,
            true);
    history().setErased(new Erased(List.of(logged)));
  }

  /// Has retention drop the positions that were saved by a moment, as far as it can.
  void dropPositions(long millis) throws IOException {
    hasRetention = true;
    var order = new Retention(millis * 1000, 0, 0, Map.of());
    history()
        .expiring()
        .latestMillis(SegmentId.Kind.POSITIONS, order)
        .values()
        .forEach(latest -> keptFromMillis = Math.max(keptFromMillis, latest + 1));
    history().retain(history().lastStamp() + 1, order);
    tick(nowMillis);
  }

  @Override
  public Archive archive() {
    Archive all = record.archive();
    return new Archive(
        all.history(), all.visits(), all.edits(), all.recomputed(), _ -> keptFromMillis, true);
  }

  @Override
  public boolean hasRetention() {
    return hasRetention;
  }

  @Override
  public Dossiers dossiers() {
    return record.dossiers();
  }

  @Override
  public <T> T betweenEntries(Function<Reviewer.Moment, T> question) {
    return record.betweenEntries(question);
  }

  private void tick(long millis) throws IOException {
    if (millis / SEGMENT_MILLIS != nowMillis / SEGMENT_MILLIS) {
      history().cut();
    }
    Tick tick = Tick.of(millis, isDown ? 0 : millis - nowMillis, zones.catalog().version());
    nowMillis = millis;
    int from = alerts.size();
    for (var asker : engine.recalls().askers(Integer.MAX_VALUE)) {
      for (var lookUp : engine.recalls().lookUpOf(asker).stream().toList()) {
        engine.recalls().give(List.of(ArchiveLookUp.answer(lookUp, history().positions())));
      }
    }
    for (var asker : engine.exitRecalls().askers().first(Integer.MAX_VALUE)) {
      for (var question : engine.exitRecalls().questionOf(asker).stream().toList()) {
        engine.exitRecalls().give(ExitLookUp.answer(question, history()));
      }
    }
    engine.apply(tick, batch.decode(rows.array(), 0, rows.size()), alerts);
    Outcome outcome = engine.takeOutcome().orThrowFault();
    outcome.reclassifications().forEach(record::reclassified);
    record.judged(tick, true, batch, alerts, from, outcome);
    rows.clear();
    if (reviewing && !isDown && nowMillis - reviewedMillis >= 1000) {
      reviewedMillis = nowMillis;
      for (Reviewer.Case device : reviewer.due(nowMillis)) {
        reviewer.review(device, nowMillis, thrift).ifPresent(this::log);
      }
    }
  }

  private void log(Reviewer.Result result) {
    reviews.merge(result.outcome(), 1, Integer::sum);
    verdicts.add(result.verdict());
    record.log(result.verdict());
  }

  ShardHistory history() {
    return record.archive().history();
  }

  /// Open ones too, by device, start and zone.
  List<Visit> visits() throws IOException {
    List<Visit> visits = new ArrayList<>();
    record.forEachVisit((_, visit) -> visits.add(visit));
    visits.sort(
        Comparator.comparing(Visit::device)
            .thenComparingLong(Visit::enteredAtMillis)
            .thenComparing(Visit::zone)
            .thenComparingLong(Visit::endMillis));
    return visits;
  }

  /// The feed, read in small pages.
  List<Correction> changes() throws IOException {
    List<Correction> changes = new ArrayList<>();
    AlertPlace at = AlertPlace.START;
    for (boolean more = true; more; ) {
      AlertLog.Page page = history().visits().changes(null, SlotRange.ALL, at, Long.MAX_VALUE, 37);
      for (var group = AlertCursor.over(page.groups()); group.next(); ) {
        changes.add(Correction.at(group));
      }
      at = page.next();
      more = !page.complete();
    }
    return changes;
  }

  /// Each episode's versions count from 1, none follows a removal, and the last ones are exactly
  /// the closed visits. Every episode that was ever entered is still a visit, or was removed.
  void checkFeed() throws IOException {
    Map<String, Correction> last = new HashMap<>();
    for (Correction change : changes()) {
      Correction before = last.put(change.visit().episode(), change);
      assertThat(change.visit().version())
          .as("the version of %s", change)
          .isEqualTo(before == null ? 1 : before.visit().version() + 1);
      assertThat(before == null || before.kind() == Correction.Kind.STANDS).isTrue();
    }
    List<Visit> visits = visits();
    assertThat(visits.stream().map(Visit::episode)).doesNotHaveDuplicates();
    Set<Visit> standing =
        last.values().stream()
            .filter(change -> change.kind() == Correction.Kind.STANDS)
            .map(Correction::visit)
            .collect(toSet());
    assertThat(visits.stream().filter(visit -> visit.exitedAtMillis() != null).collect(toSet()))
        .isEqualTo(standing);
    Set<String> known = new HashSet<>(last.keySet());
    visits.forEach(visit -> known.add(visit.episode()));
    assertThat(alerts().stream().map(Alert::episode).filter(each -> !known.contains(each)))
        .isEmpty();
  }

  /// As a reader of the log gets them, which must be as the engine raised them.
  List<Alert> alerts() throws IOException {
    List<Alert> all = new ArrayList<>();
    AlertPlace at = AlertPlace.START;
    for (boolean more = true; more; ) {
      AlertLog.Page page = history().alerts().read(null, SlotRange.ALL, at, Long.MAX_VALUE, 1000);
      all.addAll(AlertCursor.over(page.groups()).drain());
      at = page.next();
      more = !page.complete();
    }
    assertThat(all).isEqualTo(alerts.cursor().drain());
    return all;
  }
}
