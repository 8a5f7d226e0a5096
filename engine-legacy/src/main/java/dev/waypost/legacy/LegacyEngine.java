package dev.waypost.legacy;

import static java.util.stream.Collectors.toSet;

import dev.waypost.engine.Engine;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.Snapshot;
import dev.waypost.engine.query.EngineQuestions;
import dev.waypost.engine.slice.SlicedEngine;
import dev.waypost.engine.slice.Workers;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.legacy.handover.HandOver;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.MalformedException;
import dev.waypost.model.Outcome;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Reclassification;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The engine of release 0.3.0, for entries that were logged under its rules or earlier ones. Its
/// alerts, digests and checkpoints are that release's.
public final class LegacyEngine implements ShardEngine {
  private final dev.waypost.legacy.frozen.Engine frozen;
  private final Spill spill;
  private final EngineQuestions questions;
  private Rules rules;

  /// One with no devices, under the earliest rules.
  public LegacyEngine(ZoneCatalog catalog, Spill spill) {
    this(new dev.waypost.legacy.frozen.Engine(catalog, Inputs.spill(spill)), spill);
  }

  private LegacyEngine(dev.waypost.legacy.frozen.Engine frozen, Spill spill) {
    this.frozen = frozen;
    this.spill = spill;
    questions = new LegacyQuestions(frozen.queries());
    rules = Rules.of(frozen.rules().number());
  }

  /// As [Engine#restore], for what the engine of any release has saved.
  public static ShardEngine restoreAny(
      ZoneCatalog catalog, Spill spill, InputStream saved, SlotRange keep) throws IOException {
    return restoreAny(catalog, spill, saved, keep, Workers.ALONE);
  }

  /// The same, with threads for one that has slices.
  public static ShardEngine restoreAny(
      ZoneCatalog catalog, Spill spill, InputStream saved, SlotRange keep, Workers workers)
      throws IOException {
    var in = new PushbackInputStream(saved);
    int version = in.read();
    if (version < 0) {
      throw new MalformedException("the engine's state is cut short");
    }
    in.unread(version);
    if (SlicedEngine.reads(version)) {
      return SlicedEngine.restore(catalog, spill, in, keep, workers);
    }
    return Snapshot.beginsWith(version)
        ? Engine.restore(catalog, spill, in, keep)
        : new LegacyEngine(
            dev.waypost.legacy.frozen.Engine.restore(catalog, Inputs.spill(spill), in, keep),
            spill);
  }

  @Override
  public ShardEngine under(Rules next) {
    if (!next.isBeforeV4()) {
      return HandOver.from(frozen, spill).under(next);
    }
    rules = next;
    return this;
  }

  @Override
  public Rules rules() {
    return rules;
  }

  @Override
  public void apply(Tick tick, PositionBatch batch, AlertWriter out) {
    frozen.apply(Inputs.tick(tick, rules), batch, out);
  }

  @Override
  public void replay(Tick tick, boolean hasTrueClock, PositionBatch batch, AlertWriter out) {
    frozen.setTrueClock(hasTrueClock);
    frozen.applyUndigested(Inputs.tick(tick, rules), batch, out);
  }

  @Override
  public long count(Counter counter) {
    return HandOver.count(frozen, counter);
  }

  @Override
  public Set<String> operatorsBehind() {
    return questions.operators().stream().filter(frozen::isBehind).collect(toSet());
  }

  @Override
  public Saved capture() {
    return frozen.capture()::writeTo;
  }

  @Override
  public EngineQuestions queries() {
    return questions;
  }

  @Override
  public void finish(AlertWriter out) {
    frozen.finish(out);
  }

  @Override
  public void reclassify(@Nullable String operator, long editVersion) {
    frozen.reclassify(operator, editVersion);
  }

  @Override
  public void repeat(Reclassification event, AlertWriter out) {
    frozen.repeat(event, out);
  }

  @Override
  public void retire(String operator, String device) {
    frozen.retire(operator, device);
  }

  @Override
  public long millisUntilDue() {
    return frozen.millisUntilDue();
  }

  @Override
  public long debt() {
    return frozen.debt();
  }

  @Override
  public Outcome takeOutcome() {
    return new Outcome(
        frozen.takeAmendments(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        frozen.takeReclassifications(),
        frozen.takeFaults());
  }

  @Override
  public Saved audit() {
    frozen.audit();
    return capture();
  }

  @Override
  public long digest() {
    return frozen.digest();
  }

  @Override
  public boolean knows(byte[] key, int offset) {
    return frozen.knows(key, offset);
  }

  @Override
  public boolean isBehind(String operator) {
    return frozen.isBehind(operator);
  }
}
