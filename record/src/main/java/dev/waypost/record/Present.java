package dev.waypost.record;

import dev.waypost.engine.query.Backlogs;
import dev.waypost.engine.query.DevicePlace;
import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.model.FilterState;
import dev.waypost.model.Rules;
import org.jspecify.annotations.Nullable;

/// One device as of one entry.
///
/// @param status null if it has been retired
/// @param filter the live one's state
/// @param isEnd whether the entry was the end of a file
record Present(
    Dossier dossier,
    @Nullable DeviceStatus status,
    @Nullable FilterState filter,
    Backlogs backlogs,
    Rules rules,
    long stamp,
    long nowMillis,
    long catalogVersion,
    ClockDoubts.@Nullable Doubt doubt,
    boolean hasRetention,
    boolean isEnd) {
  private static final long NO_PLACE = -1;

  /// As it would be if the device's clock were sound, and the engine had only misjudged that
  /// stretch.
  Present overruling(ClockDoubts.Doubt mistake) {
    Dossier wider = dossier.spanning(mistake.fromMillis(), mistake.toMillis());
    return new Present(
        wider,
        status,
        filter,
        backlogs,
        rules,
        stamp,
        nowMillis,
        catalogVersion,
        mistake.questioned(),
        hasRetention,
        isEnd);
  }

  /// That of a track which goes on to the present.
  TimelyRun.Ending ending() {
    return isEnd ? TimelyRun.Ending.END_OF_FILE : TimelyRun.Ending.SILENCE;
  }

  @Nullable DevicePlace place() {
    return status == null ? null : status.place();
  }

  /// A first guess at how far the device's clock is ahead of ours.
  long leadMillis() {
    return place() == null ? 0 : judgedMillis(status) - nowMillis();
  }

  /// Whether the engine has yet to look at positions that are saved.
  boolean isBusy() {
    return waitsFor("turn");
  }

  /// Whether the engine waits for the rest of a late backlog, and may then log late alerts.
  boolean awaitsBacklog() {
    return waitsFor("late_backlog");
  }

  /// Whether the engine has yet to decide where some positions belong.
  boolean holdsPositions() {
    return status != null && status.held() > 0;
  }

  private boolean waitsFor(String reason) {
    return status != null
        && !isEnd
        && status.waits().stream().anyMatch(wait -> wait.reason().equals(reason));
  }

  /// Whether neither the engine nor a review is about to change its visits.
  boolean isSettled() {
    return isDecided(status) && !awaitsEdit(status) && dossier.need() != Dossier.Need.REVIEW;
  }

  /// Whether so few positions have followed the stretch that a review now would need another soon.
  boolean isEarly() {
    return dossier.mending() == null
        && status != null
        && status.place() != null
        && judgedMillis(status) - dossier.toMillis()
            <= (Review.DATED_BACK_POSITIONS + 2) * status.usualIntervalMillis();
  }

  /// How long it will be until one review can finish with the stretch.
  long millisUntilForgotten() {
    return status == null || status.place() == null
        ? 0
        : Review.rememberedMillis(status) - (judgedMillis(status) - dossier.toMillis());
  }

  /// A number that changes when a device has been judged further.
  static long progressOf(@Nullable DeviceStatus status) {
    DevicePlace place = status == null ? null : status.place();
    return progress(place == null ? NO_PLACE : place.seq(), isDecided(status));
  }

  static long progress(long believedSeq, boolean isDecided) {
    return 2 * believedSeq + (isDecided ? 1 : 0);
  }

  /// Up to when an engine has believed a device's positions.
  static long judgedMillis(@Nullable DeviceStatus status) {
    DevicePlace place = status == null ? null : status.place();
    return status == null ? Long.MAX_VALUE : place == null ? Long.MIN_VALUE : place.timeMillis();
  }

  /// Whether an engine has yet to apply an edit, or a date, to a silent device.
  static boolean awaitsEdit(@Nullable DeviceStatus status) {
    return status != null
        && status.waits().stream().anyMatch(wait -> wait.reason().equals("zone_edit"));
  }

  /// Whether an engine has made up its mind about every position of a device, as far as it will
  /// without another.
  static boolean isDecided(@Nullable DeviceStatus status) {
    return status == null
        || status.waits().stream()
            .map(DeviceStatus.Wait::reason)
            .allMatch(reason -> reason.equals("zone_edit") || reason.equals("counter"));
  }
}
