package dev.waypost.fleet.check;

import dev.waypost.fleet.check.Evidence.Role;
import dev.waypost.fleet.sim.RadioLink;
import dev.waypost.fleet.sim.RunRecipe;
import dev.waypost.fleet.truth.Score;
import dev.waypost.fleet.truth.Scorer;
import dev.waypost.fleet.truth.Truth;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Vehicle;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.jspecify.annotations.Nullable;

/// Tests every promise that the evidence bears on, and scores the log if the run was simulated.
public final class Checker {
  /// The outcome. There is a score only if the truth was given.
  public record Verdict(PromiseFindings findings, @Nullable Score score) {
    public String report() {
      return score == null ? findings.report() : findings.report() + "\n" + score.report();
    }
  }

  /// What must come back of a position. One without a time is given that of its arrival.
  private record Saved(long seqOrTime, int latE7, int lonE7, int accuracyDm, int speedDmps) {
    static Saved of(Position p) {
      return new Saved(sequence(p), p.latE7(), p.lonE7(), p.accuracyDm(), p.speedDmps());
    }
  }

  private final Evidence evidence;
  private final @Nullable Territory world;
  private final long startMillis;
  private final PromiseFindings findings = new PromiseFindings();
  private final Score score = new Score();
  private final Histogram latencyMillis = new SynchronizedHistogram(3);

  private Checker(Evidence evidence, @Nullable RunRecipe truth) {
    this.evidence = evidence;
    world = truth == null ? null : new Territory(truth.scenario());
    startMillis = truth == null ? 0 : truth.startMillis();
  }

  /// Checks on all cores. With `truth`, the evidence must keep just the devices of its slice.
  public static Verdict check(Evidence evidence, @Nullable RunRecipe truth) {
    Checker checker = new Checker(evidence, truth);
    if (checker.world != null) {
      checker
          .world
          .devices()
          .parallel()
          .forEach(device -> evidence.expect(device.operator(), device.name()));
    }
    evidence.dossiers().parallel().forEach(checker::check);
    checker.findings.testTimeliness(checker.latencyMillis);
    return new Verdict(checker.findings, truth == null ? null : checker.score);
  }

  private void check(DeviceEvidence dossier) {
    Vehicle device = world == null ? null : world.device(dossier.operator, dossier.device);
    if (world != null && device == null) {
      return; // Another run's, whose episodes may have begun before this log.
    }
    List<AlertSighting> sightings = dossier.alerts(Role.LOG);
    LogRules.check(sightings, findings);
    List<Alert> log = sightings.stream().map(AlertSighting::alert).toList();
    List<Position> acknowledged = dossier.positions(Role.ACKNOWLEDGED);
    List<AlertSighting> seen = dossier.alerts(Role.SEEN);
    if (evidence.has(Role.SAVED)) {
      checkSaved(dossier, acknowledged);
    }
    checkSeen(seen, log);
    if (evidence.has(Role.REREAD)) {
      checkReread(dossier, log);
    }
    time(Stream.concat(sightings.stream(), seen.stream()), acknowledged);
    if (evidence.has(Role.REFERENCE)) {
      checkSame(
          dossier,
          device,
          log,
          dossier.alerts(Role.REFERENCE).stream().map(AlertSighting::alert).toList());
    }
    if (world != null && device != null) {
      new Scorer(device, startMillis, score).score(Truth.visits(world, device), log);
    }
  }

  private void checkSaved(DeviceEvidence dossier, List<Position> acknowledged) {
    Map<Saved, Set<Long>> savedTimes =
        dossier.positions(Role.SAVED).stream()
            .collect(
                Collectors.groupingBy(
                    Saved::of, Collectors.mapping(Position::timeMillis, Collectors.toSet())));
    findings.tested(Promise.SAVED, acknowledged.size());
    for (Position position : acknowledged) {
      Set<Long> times = savedTimes.get(Saved.of(position));
      if (times == null
          || (position.timeMillis() != Position.ABSENT && !times.contains(position.timeMillis()))) {
        findings.broken(
            Promise.SAVED,
            "seq " + sequence(position) + " of " + dossier + " is missing or changed");
      }
    }
  }

  private void checkReread(DeviceEvidence dossier, List<Alert> log) {
    List<Alert> again = dossier.alerts(Role.REREAD).stream().map(AlertSighting::alert).toList();
    findings.tested(Promise.ONCE, again.size());
    int index = firstDifference(log, again);
    if (index >= 0) {
      findings.broken(
          Promise.ONCE,
          "alert "
              + (index + 1)
              + " of "
              + dossier
              + " was "
              + describe(log, index)
              + " but, read again, is "
              + describe(again, index));
    }
  }

  private void checkSeen(List<AlertSighting> seen, List<Alert> log) {
    if (seen.isEmpty()) {
      return;
    }
    Set<Alert> logged = new HashSet<>(log);
    findings.tested(Promise.ONCE, seen.size());
    for (AlertSighting sighting : seen) {
      Alert alert = sighting.alert();
      if (!logged.contains(alert)
          || (sighting.claimedId() != null && !sighting.claimedId().equals(alert.id()))) {
        findings.broken(
            Promise.ONCE,
            "a reader got the "
                + LogRules.name(alert)
                + ", which the log lacks or has differently");
      }
    }
  }

  /// Times the alerts that have a `read_at` from the first `received_at` of their deciding
  /// position.
  private void time(Stream<AlertSighting> sightings, List<Position> acknowledged) {
    Map<Long, Long> receivedAt = new HashMap<>();
    for (Position position : acknowledged) {
      if (position.receivedAtMillis() != Position.ABSENT) {
        receivedAt.merge(sequence(position), position.receivedAtMillis(), Math::min);
      }
    }
    sightings
        .filter(
            sighting ->
                sighting.readAtMillis() != Position.ABSENT && !sighting.alert().has(Alert.PRESUMED))
        .forEach(
            sighting -> {
              Long sentAt = receivedAt.get(sighting.alert().decidedSeq());
              if (sentAt != null) {
                latencyMillis.recordValue(Math.max(0, sighting.readAtMillis() - sentAt));
              }
            });
  }

  /// Once something is presumed of a device its alerts may differ, but those before must not. Nor
  /// may a failure be the cause of a presumption, which shows if the device is known to have kept
  /// reporting.
  private void checkSame(
      DeviceEvidence dossier, @Nullable Vehicle device, List<Alert> log, List<Alert> reference) {
    findings.tested(Promise.SAME, Math.max(log.size(), reference.size()));
    int index = firstDifference(log, reference);
    if (index < 0) {
      return;
    }
    if (presumedUpTo(reference, index).findAny().isPresent()
        || presumedUpTo(log, index)
            .anyMatch(alert -> device == null || new RadioLink(device).faltersAfter(alert.seq()))) {
      findings.exempt();
    } else {
      findings.broken(
          Promise.SAME,
          "alert "
              + (index + 1)
              + " of "
              + dossier
              + " is "
              + describe(log, index)
              + " but was "
              + describe(reference, index));
    }
  }

  private static Stream<Alert> presumedUpTo(List<Alert> alerts, int index) {
    return alerts.stream().limit(index + 1L).filter(alert -> alert.has(Alert.PRESUMED));
  }

  /// -1 if there is none.
  private static int firstDifference(List<Alert> one, List<Alert> other) {
    return Arrays.mismatch(one.toArray(), other.toArray());
  }

  private static String describe(List<Alert> alerts, int index) {
    return index < alerts.size() ? alerts.get(index).toString() : "absent";
  }

  private static long sequence(Position position) {
    return position.seq() == Position.ABSENT ? position.timeMillis() : position.seq();
  }
}
