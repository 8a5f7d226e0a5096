package dev.waypost.record;

import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.store.Correction;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What a [HindsightRun] has found for one device. It stays true whatever becomes of the published
/// visits, so it can be compared with them again and again.
///
/// @param firstMillis the time of the first position that counts
/// @param lastMillis that of the last
/// @param isFromStart whether the device had no position before the first
/// @param endMillis until when it had none after the last, or [Splice#PRESENT]
record TrueVisits(
    String device,
    List<Visit> visits,
    long firstMillis,
    long lastMillis,
    boolean isFromStart,
    long endMillis,
    ErasedStretches erased) {

  /// @param isCutShort whether more of the track would settle more of the period
  record Comparison(Findings findings, boolean isCutShort) {}

  /// Finds the corrections of the period's visits, as they are in `present`.
  Comparison compare(Recomputation job, Archive archive, Present present) throws IOException {
    Selection period =
        Selection.of(job.operator())
            .withDevice(device)
            .between(Math.min(firstMillis, job.fromMillis()), endMillis);
    List<Correction> versions =
        archive
            .visits()
            .newestVersions(
                period, job.firstStampOf(period.fromMillis()), present.stamp(), Integer.MAX_VALUE);
    Map<String, List<Visit>> published =
        Review.byZone(erased.without(Review.published(archive, present, period, versions)));
    Map<String, List<Visit>> truth = Review.byZone(erased.without(visits));
    List<Recomputation> newer =
        archive.recomputed().of(present.dossier()).stream()
            .filter(other -> other.throughMillis() > job.throughMillis())
            .toList();
    var zones = new TreeSet<>(truth.keySet());
    published.keySet().stream().filter(job::hasZone).forEach(zones::add);
    var findings = new Findings(present, versions);
    long latest = decidedMillis(present.status());
    long until = Math.min(job.toMillis() - 1, latest == Splice.PRESENT ? lastMillis : latest);
    boolean isCutShort = !isFromStart && firstMillis >= job.fromMillis();
    for (String zone : zones) {
      List<Visit> theirs = published.getOrDefault(zone, List.of());
      List<Visit> ours = yielding(truth.getOrDefault(zone, List.of()), theirs, zone, newer);
      long earliest =
          isFromStart && Splice.at(theirs, firstMillis - 1) == null ? firstMillis - 1 : firstMillis;
      long after = Math.max(job.fromMillis() - 1, earliest);
      if (after >= until) {
        continue;
      }
      Splice splice = Splice.of(theirs, ours, earliest, after, until).reaching(until, latest);
      isCutShort |= splice.afterMillis() > after && !isFromStart;
      isCutShort |= splice.untilMillis() < until && endMillis != Splice.PRESENT;
      findings.replace(splice.replaced(), splice.replacements());
    }
    return new Comparison(findings, isCutShort);
  }

  /// What a newer recomputation has published stays.
  private List<Visit> yielding(
      List<Visit> ours, List<Visit> published, String zone, List<Recomputation> newer) {
    List<Visit> left = ours;
    for (Recomputation other : newer) {
      if (other.hasZone(zone)) {
        left =
            Splice.widely(
                left, published, other.fromMillis() - 1, other.toMillis() - 1, lastMillis);
      }
    }
    return left;
  }

  /// Whether a position of this time would lie within what is compared.
  boolean spans(Recomputation job, long millis) {
    return millis >= Math.min(firstMillis, job.fromMillis())
        && millis < (endMillis == Splice.PRESENT ? lastMillis : endMillis);
  }

  /// Up to when both engines have decided.
  private long decidedMillis(@Nullable DeviceStatus live) {
    long liveMillis = Present.judgedMillis(live);
    long ours =
        endMillis == Splice.PRESENT && live != null && liveMillis > lastMillis
            ? lastMillis
            : endMillis;
    long both = Present.isDecided(live) ? ours : Math.min(ours, Math.max(0, liveMillis));
    return both == Splice.PRESENT ? both : both - Review.DATED_BACK_MILLIS;
  }

  void writeTo(ByteWriter out) {
    out.text(device).varint(visits.size());
    visits.forEach(visit -> visit.writeTo(out));
    out.signed(firstMillis).signed(lastMillis).bool(isFromStart).i64(endMillis);
    erased.writeTo(out);
  }

  static TrueVisits readFrom(ByteReader in) {
    String device = in.text();
    List<Visit> visits =
        Stream.generate(() -> Visit.readFrom(device, in)).limit(in.count()).toList();
    return new TrueVisits(
        device,
        visits,
        in.signed(),
        in.signed(),
        in.bool(),
        in.i64(),
        ErasedStretches.readFrom(in));
  }
}
