package dev.waypost.record;

import dev.waypost.engine.EditIndex;
import dev.waypost.engine.Replay;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.query.DeviceScan;
import dev.waypost.engine.query.EngineQuestions;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Outcome;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Reclassification;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.Manifest;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.Selection;
import dev.waypost.store.ShardHistory;
import dev.waypost.store.Visit;
import dev.waypost.store.VisitLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;

/// The record of a shard with no cluster round it: the history and dossiers that go with an engine
/// which someone else drives. For one thread.
public final class LocalRecord implements Reviewer.Host, Replay.Listener {
  private static final int PAGE = 10_000;

  @FunctionalInterface
  public interface VisitSink {
    void accept(String operator, Visit visit) throws IOException;
  }

  private final ZoneCatalog zones;
  private final EditIndex edits;
  private final ShardHistory history;
  final NavigableMap<String, byte[]> notes = new TreeMap<>();
  final Claims claims = new Claims(notes);
  private final Dossiers dossiers = new Dossiers(notes, SlotRange.ALL);
  private final Supplier<ShardEngine> engine;
  private final AlertWriter groups = new AlertWriter();
  private final PositionBatch noRows = new PositionBatch().decode(new byte[0], 0, 0);
  private final List<Reclassification> reclassified = new ArrayList<>();
  private final List<byte[]> retired = new ArrayList<>();
  private boolean hasTrueClock = true;
  private boolean ended;
  private long version;

  /// `folder` is an empty one for the history's files, which the caller deletes.
  public LocalRecord(ZoneCatalog zones, Supplier<ShardEngine> engine, Path folder)
      throws IOException {
    this.zones = zones;
    this.engine = engine;
    edits = new EditIndex(zones);
    history =
        ShardHistory.open(
            new SegmentFolder(folder), SlotRange.ALL, Manifest.empty(SlotRange.ALL), Runnable::run);
  }

  @Override
  public void judged(
      Tick tick,
      boolean trueClock,
      PositionBatch rows,
      AlertWriter out,
      int from,
      Outcome outcome) {
    hasTrueClock = trueClock;
    version = tick.catalogVersion();
    groups.append(Arrays.copyOfRange(out.array(), from, out.size()), 0);
    append(tick.wallMillis() * 1000, rows, outcome, List.of());
  }

  @Override
  public void retired(byte[] key) {
    retired.add(key);
  }

  @Override
  public void reclassified(Reclassification event) {
    reclassified.add(event);
  }

  private void append(
      long wallMicros, PositionBatch rows, Outcome outcome, List<ReviewVerdict> verdicts) {
    long stamp = Math.max(history.lastStamp() + 1, wallMicros);
    dossiers.follow(
        stamp,
        engine.get().rules(),
        outcome,
        groups,
        claims.follow(groups, verdicts, SlotRange.ALL),
        history);
    var context =
        new ShardHistory.Context(
            version,
            zones.editTimeMillis(version),
            reclassified,
            retired,
            Map.of(),
            engine.get().rules().atLeast(Rules.V4));
    history.append(stamp, rows, groups.array(), groups.size(), context);
    groups.clear();
    reclassified.clear();
    retired.clear();
  }

  void log(ReviewVerdict verdict) {
    append(0, noRows, Outcome.NONE, List.of(verdict));
  }

  /// Corrects all that is left to correct, once the engine has ended every wait. Returns the
  /// stretches that the engine or a review could not judge.
  public List<Unjudged> settle() throws IOException {
    ended = true;
    var reviewer = new Reviewer(this);
    for (Reviewer.Case device : reviewer.all()) {
      for (var result = reviewer.review(device, 0, Reviewer.Thrift.NONE);
          result.isPresent();
          result = reviewer.review(device, 0, Reviewer.Thrift.NONE)) {
        log(result.get().verdict());
      }
    }
    return Unjudged.since(notes, null, Long.MIN_VALUE);
  }

  /// Gives each operator's closed visits, and then its open ones.
  public void forEachVisit(VisitSink sink) throws IOException {
    EngineQuestions questions = engine.get().queries();
    for (String operator : questions.operators()) {
      Selection all = Selection.of(operator);
      for (AlertPlace at = AlertPlace.START; at != null; ) {
        VisitLog.Page page = history.visits().read(all, SlotRange.ALL, at, Long.MAX_VALUE, PAGE);
        for (Visit visit : page.visits()) {
          sink.accept(operator, visit);
        }
        at = page.next();
      }
      var open = new OpenVisits(all);
      for (String device : devicesInside(all)) {
        open.add(dossiers, device, questions.openEpisodes(operator, device, null));
      }
      for (Visit visit : open.read(history.visits())) {
        sink.accept(operator, visit);
      }
    }
  }

  private SortedSet<String> devicesInside(Selection all) {
    SortedSet<String> devices = new TreeSet<>(OpenVisits.devicesWithAddedStays(dossiers, all));
    var range = new DeviceScan.Range(all.operator(), SlotRange.ALL, null);
    var scan = engine.get().queries().scanInside(range, null, Integer.MAX_VALUE);
    List<DeviceScan.Found> found = null;
    while (found == null) {
      found = scan.advance();
    }
    found.forEach(each -> devices.add(each.device()));
    return devices;
  }

  @Override
  public Archive archive() {
    return new Archive(
        history, history.visits(), edits, new Recomputed(notes), _ -> Long.MIN_VALUE, hasTrueClock);
  }

  @Override
  public Dossiers dossiers() {
    return dossiers;
  }

  @Override
  public <T> T betweenEntries(Function<Reviewer.Moment, T> question) {
    return question.apply(
        new Reviewer.Moment(
            engine.get().queries(), engine.get().rules(), history.lastStamp(), version, ended));
  }
}
