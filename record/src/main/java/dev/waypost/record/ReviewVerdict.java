package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Position;
import dev.waypost.store.Correction;
import java.util.List;

/// What a [Review] has found for one device. It is passed over if the device's dossier has changed
/// since, so logging one twice, or after a change of owner, does no harm.
public final class ReviewVerdict {
  /// The dossier as it is to be, but with the stamp that the review saw.
  final Dossier dossier;

  /// The groups of [Correction]s for the alert log.
  final byte[] groups;

  final int corrections;

  /// Until when the dossier's stretch is history that stays [Unjudged], or absent if none of it is.
  final long unjudgedToMillis;

  /// Whether it has found the device's [ClockDoubts] to be mistaken, and mends what they did.
  final boolean overrules;

  private ReviewVerdict(
      Dossier dossier, byte[] groups, int corrections, long unjudgedToMillis, boolean overrules) {
    this.overrules = overrules;
    this.dossier = dossier;
    this.groups = groups;
    this.corrections = corrections;
    this.unjudgedToMillis = unjudgedToMillis;
  }

  static ReviewVerdict of(Dossier dossier, List<Correction> corrections) {
    var groups = new ByteWriter();
    corrections.forEach(correction -> correction.writeTo(groups));
    return new ReviewVerdict(
        dossier, groups.toByteArray(), corrections.size(), Position.ABSENT, false);
  }

  ReviewVerdict overruling() {
    return new ReviewVerdict(dossier, groups, corrections, unjudgedToMillis, true);
  }

  /// The same for a review that was given up, of a device that has been judged up to `liveMillis`.
  ReviewVerdict givenUp(long liveMillis) {
    long toMillis =
        Math.min(dossier.toMillis(), Math.max(0, liveMillis) - Limits.LATE_BACKLOG_MILLIS);
    return new ReviewVerdict(
        dossier,
        groups,
        corrections,
        dossier.fromMillis() <= toMillis ? toMillis : Position.ABSENT,
        overrules);
  }

  boolean changes(Dossier reviewed) {
    return corrections > 0 || !dossier.equals(reviewed);
  }

  /// How many versions of visits it publishes.
  public int corrections() {
    return corrections;
  }

  public void writeTo(ByteWriter out) {
    out.blob(dossier.toBytes()).blob(groups).varint(corrections).signed(unjudgedToMillis);
    out.bool(overrules);
  }

  public static ReviewVerdict readFrom(ByteReader in) {
    return new ReviewVerdict(
        Dossier.fromBytes(in.blob()), in.blob(), in.count(), in.signed(), in.bool());
  }
}
