package dev.waypost.record;

import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Provision;
import dev.waypost.record.Merge.Side;
import dev.waypost.store.Correction;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What a [HindsightRun] has found for one device. It stays true whatever becomes of the published
/// visits, so it can be compared with them again and again.
///
/// @param stretches in order, with a fault of the clock between each two
/// @param untilMillis the last time of the job's period
/// @param reviewed null if it has not been needed
/// @param control the visits of its [Control], if it has had one
/// @param witness see [Control#hear]
record TrueVisits(
    String device,
    List<Stretch> stretches,
    long untilMillis,
    ErasedStretches erased,
    @Nullable ReviewedRun reviewed,
    @Nullable List<Visit> control,
    @Nullable List<Visit> witness) {
  /// What lies beyond an end of a stretch.
  enum Edge {
    /// No position.
    WHOLE,
    /// Positions that were not gathered.
    CUT,
    FAULT
  }

  /// @param firstMillis the time of the first position that counts
  /// @param lastMillis that of the last
  /// @param decidedMillis see [TimelyRun#decidedMillis]
  /// @param isRetired whether the device was gone at the end
  /// @param isDecided whether no wait was left at the end
  /// @param endsImported whether the last position is one that the live engine has not seen
  record Stretch(
      List<Visit> visits,
      Edge start,
      long firstMillis,
      Edge end,
      long lastMillis,
      long decidedMillis,
      boolean isRetired,
      boolean isDecided,
      boolean endsImported,
      boolean hasImports) {
    /// Its visits, of which none goes on beyond a fault.
    private List<Visit> clipped() {
      return visits.stream()
          .map(
              visit ->
                  end == Edge.FAULT && visit.exitedAtMillis() == null
                      ? Findings.with(visit, lastMillis + 1, visit.flags())
                      : visit)
          .toList();
    }

    /// Up to when both engines have decided.
    private long latestMillis(@Nullable DeviceStatus live) {
      if (live == null) {
        return end == Edge.WHOLE && isRetired ? Splice.PRESENT : decidedMillis;
      }
      long liveMillis = Present.judgedMillis(live);
      if (liveMillis <= lastMillis && !endsImported && !Present.isDecided(live)) {
        return Math.min(decidedMillis, liveMillis);
      }
      return end == Edge.WHOLE && isDecided && liveMillis <= lastMillis
          ? Splice.PRESENT
          : decidedMillis;
    }

    /// Whether imported positions may show a live device to be in other zones than the engine has
    /// it in, as late ones can. It would not put that right by itself, as it does after an edit.
    private boolean hasLateImports(@Nullable DeviceStatus live) {
      return hasImports && !endsImported && live != null && !Present.awaitsEdit(live);
    }

    /// The last moment of a published stay that a revision has ended since the job began, if the
    /// true one goes on for want of that revision. Otherwise the end of time.
    private long beforeNewerEdit(List<Visit> published, List<Visit> truth) {
      Visit ours = Splice.at(truth, Splice.PRESENT - 1);
      Visit theirs = Splice.at(published, decidedMillis - 1);
      return ours != null
              && theirs != null
              && theirs.endMillis() == decidedMillis
              && theirs.revision() > ours.revision()
          ? decidedMillis - 1
          : Splice.PRESENT;
    }

    /// How far a disputed stay may be followed to its end. Positions that were in doubt when the
    /// track fell silent stop that only if they decide the true stay, and still are.
    private long lastJointMillis(
        List<Visit> truth, long untilMillis, long latestMillis, @Nullable DeviceStatus live) {
      return end == Edge.WHOLE && (isDecided || Splice.at(truth, untilMillis) == null)
          ? Math.max(latestMillis, Math.min(lastMillis, Present.judgedMillis(live)))
          : latestMillis;
    }

    private void writeTo(ByteWriter out) {
      write(visits, out);
      out.text(start.name()).i64(firstMillis).text(end.name()).i64(lastMillis).i64(decidedMillis);
      out.bool(isRetired).bool(isDecided).bool(endsImported).bool(hasImports);
    }

    private static Stretch readFrom(String device, ByteReader in) {
      return new Stretch(
          readVisits(device, in),
          Edge.valueOf(in.text()),
          in.i64(),
          Edge.valueOf(in.text()),
          in.i64(),
          in.i64(),
          in.bool(),
          in.bool(),
          in.bool(),
          in.bool());
    }
  }

  /// The outcome of one comparison.
  static final class Comparison {
    final Findings findings;

    /// The stays that were left as they are, though the truth disputes them.
    final List<Unjudged> unjudged = new ArrayList<>();

    /// Up to when it reaches. The live engine has yet to decide the rest of the period.
    long reachedMillis = Long.MIN_VALUE;

    /// Whether more of the track would settle more of the period.
    boolean needsEarlier;

    boolean needsLater;

    /// Whether a whole visit lies in the part of the period before the first position.
    boolean hasVisitBeforeTrack;

    private Comparison(Findings findings) {
      this.findings = findings;
    }

    /// How many visits it would change, or disputes.
    int size() {
      return findings.differences().size() + unjudged.size();
    }
  }

  TrueVisits controlledBy(TrueVisits other, @Nullable ReviewedRun asReviewed) {
    return new TrueVisits(
        device, stretches, untilMillis, erased, asReviewed, other.visits(), other.witness);
  }

  List<Visit> visits() {
    return stretches.stream().flatMap(stretch -> stretch.clipped().stream()).toList();
  }

  /// Finds the corrections of the period's visits, as they are in `present`.
  Comparison compare(Recomputation job, Archive archive, Present present)
      throws IOException, UnreviewableException {
    if (stretches.isEmpty()) {
      var nothing = new Comparison(new Findings(present, List.of()));
      nothing.needsEarlier = true;
      return nothing;
    }
    Stretch last = stretches.getLast();
    Selection period =
        Selection.of(job.operator())
            .withDevice(device)
            .between(
                firstMillis(job),
                last.end == Edge.WHOLE
                    ? Long.MAX_VALUE
                    : Math.max(last.lastMillis + 1, job.toMillis()));
    List<Correction> versions =
        archive
            .visits()
            .newestVersions(
                period, job.firstStampOf(period.fromMillis()), present.stamp(), Integer.MAX_VALUE);
    List<Visit> standing = erased.without(Review.published(archive, present, period, versions));
    Map<String, List<Visit>> published = Review.byZone(standing);
    List<Recomputation> newer =
        archive.recomputed().overlapping(period).stream()
            .filter(other -> other.throughMillis() > job.throughMillis())
            .toList();
    var outcome = new Comparison(new Findings(present, versions).after(erased).renewing());

    Map<String, List<Visit>> mended = new TreeMap<>(published);
    mended.keySet().removeIf(zone -> !job.hasZone(zone));
    Stretch first = stretches.getFirst();
    outcome.hasVisitBeforeTrack =
        standing.stream()
            .anyMatch(
                visit ->
                    job.hasZone(visit.zone())
                        && visit.endMillis() < first.firstMillis
                        && visit.endMillis() >= job.fromMillis()
                        && visit.enteredAtMillis() < job.toMillis());
    var unobserved = new UnobservedTime(archive, present);
    boolean isBackdated =
        archive
            .edits()
            .hasBackdated(
                job.operator(), device, job.catalogVersion(), job.fromMillis(), job.toMillis());
    List<Visit> sifted =
        sifted(
            standing.stream().filter(visit -> job.hasZone(visit.zone())).toList(),
            versions,
            isBackdated ? outdated(job, archive, standing, versions) : List.of(),
            isBackdated,
            archive,
            present,
            guess -> {
              if (first.start == Edge.CUT
                  && guess.toMillis() >= job.fromMillis()
                  && guess.fromMillis() <= untilMillis) {
                outcome.unjudged.add(
                    job.unjudged(
                        device,
                        guess.fromMillis(),
                        Math.min(guess.toMillis(), untilMillis),
                        Unjudged.Cause.NOT_KEPT));
              }
            });
    for (Stretch stretch : stretches) {
      outcome.needsEarlier |= stretch.start == Edge.CUT && stretch.firstMillis >= job.fromMillis();
      outcome.needsLater |= stretch.end == Edge.CUT && stretch.decidedMillis < untilMillis;
      Map<String, List<Visit>> truth =
          Review.byZone(
              sifted != null ? sifted : erased.restOf(stretch.visits, standing, archive, present));
      truth.keySet().forEach(zone -> mended.putIfAbsent(zone, List.of()));
      for (Visit visit : erased.undecided(stretch.visits, standing, archive, present)) {
        if (visit.enteredAtMillis() <= untilMillis
            && visit.endMillis() >= job.fromMillis()
            && present.rules().has(Provision.LATE_VISITS_ARE_DECIDED_ONCE)
            && (stretch.hasImports || isOfALaterRevision(visit, job, archive))) {
          long toMillis = Math.min(visit.endMillis(), untilMillis);
          outcome.unjudged.add(
              job.unjudged(device, visit.enteredAtMillis(), toMillis, Unjudged.Cause.ERASED));
        }
      }
      outcome.reachedMillis = Math.min(untilMillis, stretch.latestMillis(present.status()));
      for (var zone : mended.entrySet()) {
        List<Visit> ours =
            yielding(
                truth.getOrDefault(zone.getKey(), List.of()),
                zone.getValue(),
                zone.getKey(),
                newer);
        // Those that stand are kept out, since a clock that was set back can make them overlap.
        List<Visit> open = without(zone.getValue(), ours);
        Splice splice =
            splice(job, stretch, open, without(ours, zone.getValue()), present.status(), outcome);
        List<Visit> others = replacements(splice, stretch, unobserved);
        others.addAll(without(zone.getValue(), open));
        zone.setValue(splice.resultWith(others));
      }
    }
    mended.forEach(
        (zone, ours) -> {
          List<Visit> theirs = published.getOrDefault(zone, List.of());
          outcome.findings.replace(without(theirs, ours), without(ours, theirs));
        });
    return outcome;
  }

  /// Whether the live engine cannot have had a visit. One that it had, and that is gone, was
  /// erased.
  private boolean isOfALaterRevision(Visit visit, Recomputation job, Archive archive) {
    ZoneCatalog catalog = archive.edits().catalog();
    int revision = catalog.revisions().find(job.operator(), visit.zone(), visit.revision());
    if (revision == Revisions.NONE) {
      return false;
    }
    long savedMillis = catalog.editTimeMillis(catalog.revisions().version(revision));
    return savedMillis > visit.endMillis() && erased.cameBefore(savedMillis);
  }

  /// The corrections that another job may have made by a revision which has since been replaced.
  /// They differ from the control, though the run misjudges nothing.
  private static List<Visit> outdated(
      Recomputation job, Archive archive, List<Visit> standing, List<Correction> versions) {
    ZoneCatalog catalog = archive.edits().catalog();
    Revisions revisions = catalog.revisions();
    return Stream.concat(
            standing.stream().filter(Merge::isCorrected),
            versions.stream()
                .filter(version -> version.kind() == Correction.Kind.REMOVED)
                .map(Correction::visit))
        .filter(
            visit -> {
              int zone = revisions.find(catalog.operator(job.operator()), visit.zone());
              return zone != Revisions.NONE
                  && visit.revision() < revisions.number(revisions.latest(zone));
            })
        .toList();
  }

  /// Null if there has been no control run.
  private @Nullable List<Visit> sifted(
      List<Visit> standing,
      List<Correction> versions,
      List<Visit> outdated,
      boolean isBackdated,
      Archive archive,
      Present present,
      Consumer<Merge.Period> guessed)
      throws IOException, UnreviewableException {
    if (control == null) {
      return null;
    }
    List<Visit> found = erased.restOf(visits(), standing, archive, present);
    List<Visit> without = erased.restOf(control, standing, archive, present);
    List<Visit> earlier =
        reviewed == null ? found : erased.restOf(reviewed.visits(), standing, archive, present);
    if (reviewed != null && reviewed.judgesOtherwise()) {
      Map<Side, List<Visit>> sides =
          Map.of(
              Side.PUBLISHED, standing,
              Side.FOUND, found,
              Side.EARLIER, earlier,
              Side.CONTROL, without);
      Merge merge =
          new Merge(
                  sides,
                  stretches.getFirst().firstMillis,
                  Merge.Trust.over(outdated),
                  new UnobservedTime(archive, present))
              .afterReviewsBut(reviewed.backlogs())
              .withPublishedUpTo(Present.judgedMillis(present.status()));
      if (isBackdated) {
        merge.heedEveryChange();
      }
      List<Visit> merged = merge.visits();
      merge.guesses().forEach(guessed);
      return merged;
    }
    var both = new Control(found, without, standing, versions);
    both.compareWith(earlier);
    if (witness != null) {
      both.hear(witness);
    }
    return both.sifted();
  }

  /// What a stay has unobserved beyond its stretch is counted from the track, unless it cannot have
  /// changed.
  private static List<Visit> replacements(Splice splice, Stretch stretch, UnobservedTime unobserved)
      throws IOException, UnreviewableException {
    List<Visit> visits = new ArrayList<>();
    for (Splice.Graft graft : splice.grafts()) {
      Visit rough = graft.roughly();
      boolean mayDiffer =
          !graft.isWhole()
              && rough.unobservedMillis() > 0
              && (stretch.hasImports
                  || splice.replaced().stream()
                      .allMatch(each -> Findings.differInTime(each, rough)));
      OptionalLong counted = mayDiffer ? unobserved.of(graft) : OptionalLong.empty();
      // Where a stay that began before the track is lengthened, all that was published of it
      // stands.
      if (mayDiffer
          && counted.isEmpty()
          && graft.beginsOutside()
          && (!stretch.hasImports || graft.start().endMillis() == splice.afterMillis() + 1)) {
        counted = unobserved.withEndOf(graft.start(), graft.end());
      }
      visits.add(
          counted.isEmpty()
              ? rough
              : Splice.joined(graft.start(), graft.end(), counted.getAsLong()));
    }
    return visits;
  }

  /// Where the visits of a stretch to one zone take the place of the published ones.
  private Splice splice(
      Recomputation job,
      Stretch stretch,
      List<Visit> theirs,
      List<Visit> ours,
      @Nullable DeviceStatus live,
      Comparison outcome) {
    long decided = stretch.latestMillis(live);
    long latest = stretch.end == Edge.FAULT ? Splice.clearOfFault(theirs, ours, decided) : decided;
    boolean knowsAll =
        stretch.start == Edge.WHOLE && Splice.at(theirs, stretch.firstMillis - 1) == null;
    long earliest = knowsAll ? stretch.firstMillis - 1 : stretch.firstMillis;
    long after = Math.max(job.fromMillis() - 1, earliest);
    long wanted = Math.min(Math.min(untilMillis, decided), stretch.beforeNewerEdit(theirs, ours));
    if (after >= wanted) {
      return new Splice(theirs, ours, after, after);
    }
    long until = Math.min(wanted, latest);
    Splice splice =
        Splice.of(theirs, ours, earliest, after, until)
            .reaching(until, stretch.lastJointMillis(ours, until, latest, live));
    if (splice.untilMillis() < wanted && latest == Splice.PRESENT && stretch.hasLateImports(live)) {
      splice = new Splice(theirs, ours, splice.afterMillis(), Splice.PRESENT);
    }
    splice = splice.toLastHandOver(until);
    outcome.needsEarlier |= stretch.start == Edge.CUT && splice.afterMillis() > after;
    splice = stretch.start == Edge.FAULT ? splice : splice.reachingBack(earliest, after);
    if (splice.afterMillis() > after) {
      Unjudged.Cause cause =
          stretch.start == Edge.FAULT ? Unjudged.Cause.CLOCK : Unjudged.Cause.NOT_KEPT;
      outcome.unjudged.add(job.unjudged(device, after, splice.afterMillis(), cause));
    }
    if (splice.untilMillis() < wanted) {
      outcome.needsLater |= stretch.end == Edge.CUT;
      Unjudged.Cause cause =
          stretch.end == Edge.FAULT ? Unjudged.Cause.CLOCK : Unjudged.Cause.STAY_GOES_ON;
      outcome.unjudged.add(job.unjudged(device, splice.untilMillis() + 1, wanted, cause));
    }
    return splice;
  }

  private static List<Visit> without(List<Visit> all, List<Visit> others) {
    Set<Visit> unwanted = Set.copyOf(others);
    return all.stream().filter(visit -> !unwanted.contains(visit)).toList();
  }

  /// What a newer recomputation has published stays.
  private static List<Visit> yielding(
      List<Visit> ours, List<Visit> published, String zone, List<Recomputation> newer) {
    List<Visit> left = ours;
    for (Recomputation other : newer) {
      if (other.hasZone(zone)) {
        left = Splice.widely(left, published, other.fromMillis() - 1, other.toMillis() - 1);
      }
    }
    return left;
  }

  private long firstMillis(Recomputation job) {
    return Math.min(stretches.getFirst().firstMillis, job.fromMillis());
  }

  /// Whether a position of this time came late for what is compared. There must be a stretch.
  boolean spans(Recomputation job, long millis) {
    return millis >= firstMillis(job)
        && millis < stretches.getLast().lastMillis
        && millis <= job.throughMillis();
  }

  void writeTo(ByteWriter out) {
    out.text(device).varint(stretches.size());
    stretches.forEach(stretch -> stretch.writeTo(out));
    out.i64(untilMillis);
    erased.writeTo(out);
    out.bool(reviewed != null);
    if (reviewed != null) {
      reviewed.writeTo(out);
    }
    writeAny(control, out);
    writeAny(witness, out);
  }

  private static void writeAny(@Nullable List<Visit> visits, ByteWriter out) {
    out.bool(visits != null);
    if (visits != null) {
      write(visits, out);
    }
  }

  static void write(List<Visit> visits, ByteWriter out) {
    out.varint(visits.size());
    visits.forEach(visit -> visit.writeTo(out));
  }

  static List<Visit> readVisits(String device, ByteReader in) {
    return Stream.generate(() -> Visit.readFrom(device, in)).limit(in.count()).toList();
  }

  static TrueVisits readFrom(ByteReader in) {
    String device = in.text();
    return new TrueVisits(
        device,
        Stream.generate(() -> Stretch.readFrom(device, in)).limit(in.count()).toList(),
        in.i64(),
        ErasedStretches.readFrom(in),
        in.bool() ? ReviewedRun.readFrom(device, in) : null,
        in.bool() ? readVisits(device, in) : null,
        in.bool() ? readVisits(device, in) : null);
  }
}
