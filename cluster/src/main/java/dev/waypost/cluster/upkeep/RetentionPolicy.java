package dev.waypost.cluster.upkeep;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Table;
import dev.waypost.model.MalformedException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// How much history the cluster keeps. What is null has no limit, but the spool, the backlog and
/// `keepLocalS` have defaults.
///
/// @param positionsS how long positions are kept after they arrive, in seconds
/// @param alertsS the same for alerts, and so for visits
/// @param maxBytes the most that one node's segments may take, apart from spools
/// @param spoolBytes the most that one operator's undelivered, expired alerts may take on one node
///   before that operator's positions are refused
/// @param backlogS how many seconds further back than any position or alert the zones' history is
///   kept
/// @param archive the URL of the bucket that older history moves to
/// @param keepLocalS how long it stays on the nodes' disks before that
@JsonInclude(JsonInclude.Include.NON_NULL)
public record RetentionPolicy(
    @Nullable Long positionsS,
    @Nullable Long alertsS,
    @Nullable Long maxBytes,
    @Nullable Long spoolBytes,
    @Nullable Long backlogS,
    @Nullable String archive,
    @Nullable Long keepLocalS) {
  public static final Table<RetentionPolicy> TABLE =
      new Table<>("retention", RetentionPolicy.class);

  public static final RetentionPolicy NONE =
      new RetentionPolicy(null, null, null, null, null, null, null);
  private static final String KEY = "cluster";
  private static final long DEFAULT_SPOOL_BYTES = 1L << 30;
  private static final Duration DEFAULT_KEEP_LOCAL = Duration.ofDays(1);
  private static final long DEFAULT_BACKLOG_S = TimeUnit.DAYS.toSeconds(3);

  public static RetentionPolicy in(ControlView view) {
    return view.get(TABLE, KEY).orElse(NONE);
  }

  boolean dropsHistory() {
    return positionsS != null || alertsS != null || maxBytes != null;
  }

  public void saveTo(Control control) {
    control.put(TABLE, KEY, checked());
  }

  /// Saves what `change` makes of the newest policy, so that no change made meanwhile is undone.
  public static RetentionPolicy update(Control control, UnaryOperator<RetentionPolicy> change) {
    return control
        .update(TABLE, KEY, old -> Optional.of(change.apply(old.orElse(NONE)).checked()))
        .orElseThrow();
  }

  private RetentionPolicy checked() {
    if (Stream.of(positionsS, alertsS, maxBytes, spoolBytes, backlogS, keepLocalS)
        .anyMatch(limit -> limit != null && limit <= 0)) {
      throw new MalformedException("a limit must be above 0; leave it out to have none");
    }
    if (archive == null && keepLocalS != null) {
      throw new MalformedException("a time to keep history local goes with an archive");
    }
    if (archive != null && maxBytes != null) {
      throw new MalformedException(
          "a limit on size drops the oldest history, which is the archive's; give only one of the two");
    }
    return this;
  }

  public Duration keepLocal() {
    return keepLocalS == null ? DEFAULT_KEEP_LOCAL : Duration.ofSeconds(keepLocalS);
  }

  long spoolQuotaBytes() {
    return Objects.requireNonNullElse(spoolBytes, DEFAULT_SPOOL_BYTES);
  }

  /// Whether neither positions nor alerts are kept for ever.
  boolean limitsAllHistory() {
    return maxBytes != null || (positionsS != null && alertsS != null);
  }

  long backlogMillis() {
    return TimeUnit.SECONDS.toMillis(Objects.requireNonNullElse(backlogS, DEFAULT_BACKLOG_S));
  }
}
