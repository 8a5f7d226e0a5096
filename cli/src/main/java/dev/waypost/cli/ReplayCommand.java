package dev.waypost.cli;

import dev.waypost.catalog.UnsavedZones;
import dev.waypost.cli.replay.EditHistory;
import dev.waypost.cli.replay.FileOrder;
import dev.waypost.cli.replay.HeldRows;
import dev.waypost.cli.replay.ScratchSpill;
import dev.waypost.engine.Replay;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.formats.FormatException;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReader;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Tuning;
import dev.waypost.geo.zone.Zone;
import dev.waypost.legacy.LegacyEngine;
import dev.waypost.model.AlertTypes;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.HourMarks;
import dev.waypost.model.Outcome;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.record.GuessNotes;
import dev.waypost.record.Unjudged;
import dev.waypost.server.sink.ZoneHours;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "replay",
    description = {
      "Judge a file of positions against a file of zones, with no cluster, and print the alerts.",
      "They are the alerts, with the same IDs, that a cluster would log. All waits end at the end of the file. Exits 1 if a row was malformed, or a stretch could only be guessed at."
    })
final class ReplayCommand implements Callable<Integer> {

  /// Zones with no `effective_at` were there before the first position.
  private static final long EDIT_TIME_MILLIS = 0;

  /// The clock of a shard's waits can be a little ahead of the times that it logs.
  private static final long CLOCK_SLACK_MILLIS = 100;

  private static final List<Counter> REPORTED =
      List.of(Counter.DUPLICATES, Counter.LATE, Counter.UNUSABLE, Counter.WILD, Counter.GLITCHES);

  @Option(
      names = "--zones",
      required = true,
      paramLabel = "FILE",
      description = "GeoJSON, KML, KMZ or CSV, gzipped or not.")
  private Path zones;

  @Option(
      names = "--positions",
      required = true,
      paramLabel = "FILE",
      description =
          "CSV, NDJSON, JSON or GPX, in order of arrival if it has received_at; - for standard input.")
  private Path positions;

  /// Alerts then never wait for a later position, and agree with other geometry libraries. It is
  /// off since a receiver's noise makes 6% of visits wrong. Turn it on for exact positions, or to
  /// compare with such a library. See journal/jitter.md.
  @Option(
      names = "--strict",
      description = "No margin, filter or crossings: each position is inside or not.")
  private boolean strict;

  @Option(
      names = "--left-0.1.0",
      paramLabel = "TIME",
      description =
          "For a cluster's export: when it was upgraded from release 0.1.0, whose rules judge the rows before.")
  private @Nullable String leftFirstRelease;

  @Option(
      names = "--visits",
      description = "Print the final visits as CSV, corrected by late positions, and no alerts.")
  private boolean visits;

  @Mixin private TuningFlags numbers;
  @Mixin private TypesOption types;
  @Mixin private OperatorOption operator;
  @Mixin private PositionFlags positionFlags;
  @Mixin private ZoneFlags zoneFlags;
  @Mixin private TimeFlags times;

  private final Set<String> zoneOperators = new HashSet<>();
  private final OperatorsSeen positionOperators = new OperatorsSeen();
  private final SwappedAxes axes = new SwappedAxes();
  private final CatalogWriter catalog = UnsavedZones.create();
  private final EditHistory history = new EditHistory(catalog);

  private final GuessNotes guesses = new GuessNotes(new TreeMap<>());
  private final List<Unjudged> unjudged = new ArrayList<>();

  OutputStream output = Output.open();

  /// A zone that was exported without the revisions before it.
  private @Nullable String revised;

  /// Whether the positions are a cluster's, which come device by device.
  private boolean exported;

  private boolean hasHours;

  @Override
  public Integer call() throws IOException, InterruptedException {
    InputFile.read(zones, this::load);
    Replay replay = new Replay(catalog.catalog(), new ScratchSpill());
    replay.setListener(
        new Replay.Listener() {
          @Override
          public void judged(
              Tick tick,
              boolean isTrue,
              PositionBatch rows,
              AlertWriter out,
              int from,
              Outcome outcome) {
            guesses.add(outcome.guesses(), 0);
          }
        });
    long refused =
        visits
            ? printVisits(replay)
            : InputFile.read(positions, file -> judge(file, replay, output));
    report(replay, refused);
    unjudged.addAll(guesses.since(null, 0));
    unjudged.forEach(ReplayCommand::name);
    return refused == 0 && unjudged.isEmpty() ? 0 : 1;
  }

  private long printVisits(Replay replay) throws IOException, InterruptedException {
    try (var kept = new ReplayedVisits(catalog.catalog(), replay)) {
      long refused =
          InputFile.read(positions, file -> judge(file, replay, OutputStream.nullOutputStream()));
      unjudged.addAll(kept.print(output));
      return refused;
    }
  }

  private long load(InputFile file) throws IOException {
    ZoneOptions options = zoneFlags.options(operator.nameOrDefault(), false, times.times());
    LongList untimed = new LongArrayList();
    long read = 0;
    try (ZoneReader reader = ZoneReader.open(file.stream(), options, file::complain)) {
      for (var batch = reader.nextEntries(); !batch.isEmpty(); batch = reader.nextEntries()) {
        batch.forEach(entry -> add(entry, untimed));
        read += batch.size();
        file.progress(read, "zones");
      }
    }
    if (read == 0) {
      throw new FormatException("it holds no zones");
    }
    catalog.edit(EDIT_TIME_MILLIS, untimed, EditRules.KEEP_PENDING);
    return read;
  }

  private void add(ZoneReader.Entry entry, LongList untimed) {
    Zone zone = entry.zone();
    hasHours |= zone.rules().terms().openingHours() != null;
    if (zoneOperators.add(zone.operator()) && (strict || !numbers.tuning().equals(Tuning.NONE))) {
      catalog.configure(numbers.tuning().applyTo(new OperatorSettings(zone.operator(), strict)));
    }
    if (entry.editedAtMillis() != null) {
      history.add(zone, entry.revision(), entry.editedAtMillis());
    } else {
      untimed.addAll(catalog.store(List.of(zone)));
      revised = revised == null && entry.revision() > 1 && !entry.pending() ? zone.id() : revised;
    }
  }

  private long judge(InputFile file, Replay replay, OutputStream sink) throws IOException {
    var options = PositionOptions.actingFor(operator.name()).asFile((_, _) -> false);
    AlertWriter alerts = new AlertWriter();
    var hours = ZoneHours.in(catalog.catalog());
    AlertTypes wanted = types.or(AlertTypes.ALL);
    try (PositionReader reader = positionFlags.open(file, options, times.times());
        BatchesAhead batches = readAhead(reader, replay);
        HeldRows held = new HeldRows();
        AlertPrinter out = new AlertPrinter(sink)) {
      IORunnable drain =
          () -> {
            byte[] groups = wanted.keep(alerts.toByteArray());
            out.print(groups, hasHours ? hours.marksOf(groups) : HourMarks.NONE);
            alerts.clear();
          };
      IOConsumer<byte[]> judge =
          rows -> {
            replay.add(rows, 0, rows.length, alerts);
            drain.run();
          };
      boolean amongEdits = exported || !history.isEmpty();
      PositionWriter rows = batches.next();
      boolean asTheyCome = !amongEdits && FileOrder.hasArrivalTimes(rows);
      for (long read = 0; rows.rows() > 0; rows = batches.next()) {
        positionOperators.add(rows);
        axes.add(rows);
        if (asTheyCome) {
          judge.accept(rows.toByteArray());
        } else {
          held.add(rows);
        }
        read += rows.rows();
        file.progress(read, "positions");
      }
      if (amongEdits) {
        history.play(held, replay, alerts, drain);
      } else {
        var order = new FileOrder(held);
        order.play(judge);
        unjudged.addAll(order.guesses());
      }
      if (reader.lastPresumedMillis() != Position.ABSENT) {
        replay.advanceTo(reader.lastPresumedMillis() + CLOCK_SLACK_MILLIS, alerts);
      }
      replay.finish(alerts);
      drain.run();
      positionFlags.warnOfTimes(file, reader, "the greatest time so far, or 1970");
    }
    return file.complaints();
  }

  private BatchesAhead readAhead(PositionReader reader, Replay replay) {
    exported = reader.hasClusterTimes() || leftFirstRelease != null;
    if (exported) {
      replay.startIn(new LegacyEngine(catalog.catalog(), Spill.HEAP));
      history.upgradeAt(
          leftFirstRelease == null
              ? Long.MIN_VALUE
              : times.times().boundMillis(leftFirstRelease, "--left-0.1.0"));
    }
    return new BatchesAhead(reader.forReplay());
  }

  private static void name(Unjudged stretch) {
    System.err.println(
        "Device '%s' of operator '%s' could not be judged for certain from %s to %s: %s."
            .formatted(
                stretch.device(),
                stretch.operator(),
                TimeReader.format(stretch.fromMillis()),
                TimeReader.format(stretch.toMillis()),
                stretch.cause() == null
                    ? "its late positions were given up"
                    : stretch.cause().text));
  }

  private void report(Replay replay, long refused) {
    var line = new StringBuilder(Words.count(replay.engine().count(Counter.ALERTS), "alert"));
    line.append(" from ").append(Words.count(replay.engine().count(Counter.POSITIONS), "position"));
    for (Counter counter : REPORTED) {
      long count = replay.engine().count(counter);
      if (count > 0) {
        line.append(
            String.format(
                Locale.ROOT, "; %s: %,d", counter.name().toLowerCase(Locale.ROOT), count));
      }
    }
    System.err.println(
        line + (refused > 0 ? "; refused " + Words.count(refused, "row") : "") + ".");
    axes.hint(catalog.catalog()).ifPresent(System.err::println);
    if (revised != null) {
      System.err.println(
          "Zone '"
              + revised
              + "' had earlier revisions, which this file lacks. For the cluster's alerts, replay 'zones export --history'.");
    }
    String only = positionOperators.only();
    if (only != null && !zoneOperators.contains(only)) {
      System.err.println(
          "The positions belong to operator '"
              + only
              + "', which has no zones. --operator names the operator for a file that does not.");
    }
  }
}
