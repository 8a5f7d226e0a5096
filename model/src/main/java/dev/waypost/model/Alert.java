package dev.waypost.model;

import java.util.Comparator;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/// One transition, as users see it.
///
/// `enteredAtMillis`, `lastInsideAtMillis` and `unobservedMillis` describe the stay, and matter for
/// exits and lingers only. `flags` is a sum of [#ZONE_EDIT], [#FIRST_SEEN], [#PRESUMED], [#LATE],
/// [#CROSSED], [#RETIRED] and [#DOUBTFUL_TIME]. `noiseMeters` is, for an exit, the margin that the
/// device's noise called for, up to 255: the exit margin was the wider of that and the zone's. It
/// is 0 for other alerts. `doubtfulMillis` is how much longer the stay was, if a clock that seemed
/// to be set right during it was right all along. `notice` is there for the types that are no step
/// of a visit. A `silent` or `resumed` has the empty `zone`, and revision 0. `trace` is there only
/// for [AlertCursor#tracedAlerts].
public record Alert(
    Type type,
    String operator,
    String device,
    String zone,
    int revision,
    String episode,
    long epoch,
    long seq,
    long decidedSeq,
    long timeMillis,
    int latE7,
    int lonE7,
    int flags,
    long enteredAtMillis,
    long lastInsideAtMillis,
    long unobservedMillis,
    int noiseMeters,
    long doubtfulMillis,
    @Nullable Notice notice,
    @Nullable ZoneTrace trace) {
  public static final int ZONE_EDIT = 1;
  public static final int FIRST_SEEN = 2;
  public static final int PRESUMED = 4;
  public static final int LATE = 8;
  public static final int CROSSED = 16;
  public static final int RETIRED = 32;

  /// The position's time leapt far, and no later one had borne it out.
  public static final int DOUBTFUL_TIME = 64;

  /// Its zone has opening hours, and was open. Readers work that out: it is never logged.
  public static final int IN_HOURS = 1 << 16;

  /// The same, and it was closed.
  public static final int OUT_OF_HOURS = 2 * IN_HOURS;

  /// Beside either: the device was unheard for long, and may have left in the other kind of time.
  public static final int DOUBTFUL_HOURS = 2 * OUT_OF_HOURS;

  /// The order of one position's alerts. The exit from a zone that was passed over follows its
  /// enter.
  public static final Comparator<Alert> WITHIN_POSITION =
      Comparator.comparingInt((Alert alert) -> alert.rank()).thenComparing(Alert::zone);

  /// Declared in the order that one position's alerts take.
  public enum Type {
    EXIT,
    ENTER,
    LINGER,
    SPEEDING,
    SILENT,
    RESUMED;

    private final String label = name().toLowerCase(Locale.ROOT);

    /// The name in JSON and in the alert's id.
    public String label() {
      return label;
    }

    /// Whether its alerts have a [Notice], and go only to readers that name it.
    public boolean isNotice() {
      return compareTo(LINGER) > 0;
    }
  }

  /// With no trace.
  public Alert(
      Type type,
      String operator,
      String device,
      String zone,
      int revision,
      String episode,
      long epoch,
      long seq,
      long decidedSeq,
      long timeMillis,
      int latE7,
      int lonE7,
      int flags,
      long enteredAtMillis,
      long lastInsideAtMillis,
      long unobservedMillis,
      int noiseMeters,
      long doubtfulMillis,
      @Nullable Notice notice) {
    this(
        type,
        operator,
        device,
        zone,
        revision,
        episode,
        epoch,
        seq,
        decidedSeq,
        timeMillis,
        latE7,
        lonE7,
        flags,
        enteredAtMillis,
        lastInsideAtMillis,
        unobservedMillis,
        noiseMeters,
        doubtfulMillis,
        notice,
        null);
  }

  /// An enter, exit or linger.
  public Alert(
      Type type,
      String operator,
      String device,
      String zone,
      int revision,
      String episode,
      long epoch,
      long seq,
      long decidedSeq,
      long timeMillis,
      int latE7,
      int lonE7,
      int flags,
      long enteredAtMillis,
      long lastInsideAtMillis,
      long unobservedMillis,
      int noiseMeters,
      long doubtfulMillis) {
    this(
        type,
        operator,
        device,
        zone,
        revision,
        episode,
        epoch,
        seq,
        decidedSeq,
        timeMillis,
        latE7,
        lonE7,
        flags,
        enteredAtMillis,
        lastInsideAtMillis,
        unobservedMillis,
        noiseMeters,
        doubtfulMillis,
        null);
  }

  /// With more flags.
  public Alert with(int more) {
    return more == 0
        ? this
        : new Alert(
            type,
            operator,
            device,
            zone,
            revision,
            episode,
            epoch,
            seq,
            decidedSeq,
            timeMillis,
            latE7,
            lonE7,
            flags | more,
            enteredAtMillis,
            lastInsideAtMillis,
            unobservedMillis,
            noiseMeters,
            doubtfulMillis,
            notice,
            trace);
  }

  /// False for an alert about the device alone.
  public boolean hasZone() {
    return !zone.isEmpty();
  }

  /// Computed on each call.
  public String id() {
    return AlertIds.id(operator, device, zone, revision, episode, type);
  }

  private int rank() {
    return rank(type, flags);
  }

  /// What [#WITHIN_POSITION] goes by before the zone.
  static int rank(Type type, int flags) {
    return type == Type.EXIT && (flags & CROSSED) != 0
        ? 2 * Type.ENTER.ordinal() + 1
        : 2 * type.ordinal();
  }

  public boolean has(int flag) {
    return (flags & flag) != 0;
  }

  public String cause() {
    return cause(flags);
  }

  /// The cause that these flags stand for.
  public static String cause(int flags) {
    return (flags & RETIRED) != 0 ? "retired" : (flags & ZONE_EDIT) != 0 ? "zone_edit" : "movement";
  }

  public long dwellMillis() {
    return Math.max(0, timeMillis - enteredAtMillis);
  }
}
