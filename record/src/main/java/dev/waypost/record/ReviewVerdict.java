package dev.waypost.record;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Position;
import dev.waypost.store.Correction;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// What a [Review] has found for one device. It is passed over if the device's dossier has changed
/// since, so logging one twice, or after a change of owner, does no harm.
public final class ReviewVerdict {
  /// The dossier as it is to be, but with the stamp that the review saw.
  final Dossier dossier;

  /// The groups of [Correction]s for the alert log.
  final byte[] groups;

  final int corrections;

  /// The part of the dossier's stretch that it gives up.
  final @Nullable Unjudged unjudged;

  /// Whether it has found the device's [ClockDoubts] to be mistaken, and mends what they did.
  final boolean overrules;

  private ReviewVerdict(
      Dossier dossier,
      byte[] groups,
      int corrections,
      @Nullable Unjudged unjudged,
      boolean overrules) {
    this.overrules = overrules;
    this.dossier = dossier;
    this.groups = groups;
    this.corrections = corrections;
    this.unjudged = unjudged;
  }

  static ReviewVerdict of(Dossier dossier, List<Correction> corrections) {
    var groups = new ByteWriter();
    corrections.forEach(correction -> correction.writeTo(groups));
    return new ReviewVerdict(dossier, groups.toByteArray(), corrections.size(), null, false);
  }

  ReviewVerdict withFilter(FilterStates states) {
    return new ReviewVerdict(dossier.withFilter(states), groups, corrections, unjudged, overrules);
  }

  ReviewVerdict overruling() {
    return new ReviewVerdict(dossier, groups, corrections, unjudged, true);
  }

  /// The same for a review that has given up on a stretch.
  ReviewVerdict leaving(long fromMillis, long toMillis, Unjudged.Cause cause) {
    var stretch = new Unjudged(dossier.operator(), dossier.device(), fromMillis, toMillis, cause);
    return new ReviewVerdict(
        dossier, groups, corrections, fromMillis <= toMillis ? stretch : null, overrules);
  }

  /// The same, but naming nothing as unjudged that is later than this.
  ReviewVerdict namingUpTo(long millis) {
    return unjudged == null
        ? this
        : leaving(
            unjudged.fromMillis(),
            Math.min(millis, unjudged.toMillis()),
            Objects.requireNonNull(unjudged.cause()));
  }

  boolean leavesUnjudged() {
    return unjudged != null;
  }

  boolean blamesTheClock() {
    return unjudged != null && unjudged.cause() == Unjudged.Cause.CLOCK;
  }

  boolean changes(Dossier reviewed) {
    return corrections > 0 || !dossier.equals(reviewed);
  }

  /// How many versions of visits it publishes.
  public int corrections() {
    return corrections;
  }

  /// The unjudged stretch follows the dossier in its blob, where release 0.4.0 passes over it. That
  /// release reads only the stretch's end.
  public void writeTo(ByteWriter out) {
    var first = new ByteWriter().raw(dossier.toBytes());
    if (unjudged != null) {
      unjudged.writeTo(first);
    }
    out.blob(first.toByteArray()).blob(groups).varint(corrections);
    out.signed(unjudged == null ? Position.ABSENT : unjudged.toMillis()).bool(overrules);
  }

  public static ReviewVerdict readFrom(ByteReader in) {
    var first = new ByteReader(in.blob());
    Dossier dossier = Dossier.readFrom(first);
    byte[] groups = in.blob();
    int corrections = in.count();
    long toMillis = in.signed();
    Unjudged unjudged =
        first.hasMore()
            ? Unjudged.readFrom(first)
            : toMillis == Position.ABSENT ? null : Unjudged.withNoCause(dossier, toMillis);
    return new ReviewVerdict(dossier, groups, corrections, unjudged, in.bool());
  }
}
