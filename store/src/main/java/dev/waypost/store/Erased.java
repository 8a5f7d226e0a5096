package dev.waypost.store;

import dev.waypost.model.ClusterEvent;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.ErasedPeriod;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The erasures that a shard has logged. Readers pass over what they cover, whether or not a
/// [Purge] has taken it out of the files yet. Immutable.
public final class Erased {
  public static final Erased NOTHING = new Erased(List.of());

  /// One erasure in one shard.
  ///
  /// @param stamp the entry that logged it, from which its positions are hidden
  /// @param hiddenStamp the entry from which its alerts are hidden too, or 0 until then
  /// @param episodes those of its visits. An enter does not show how long its visit lasted
  /// @param ended the stays that have ended with no alert, or that reached the period only later:
  ///   by episode, the entry that ended each. Their earlier alerts are hidden, and nothing else is
  /// @param judgedMillis the time of the last position that the device had been judged by when its
  ///   open stays were ended, or absent. Its next position inside such a zone began a new stay
  /// @param clock the shard's, when it logged the erasure
  /// @param goesByEntries see [#coversRow]
  public record Logged(
      Erasure order,
      long stamp,
      long hiddenStamp,
      Set<String> episodes,
      Map<String, Long> ended,
      long judgedMillis,
      StampClock clock,
      boolean goesByEntries) {
    /// For one that has ended no stay.
    public Logged(Erasure order, long stamp, long hiddenStamp, Set<String> episodes) {
      this(order, stamp, hiddenStamp, episodes, Map.of(), Position.ABSENT, StampClock.PLAIN, true);
    }

    public boolean isHidden() {
      return hiddenStamp > 0;
    }

    /// The last entry that hid anything more, or 0 until it [#isHidden]. A stay that reaches the
    /// period later has the files purged again.
    public long dueStamp() {
      return isHidden() ? Math.max(hiddenStamp, reachStamp()) : 0;
    }

    /// No alert from this entry on is to leave the files.
    public long reachStamp() {
      return ended.values().stream().reduce(stamp, Math::max);
    }

    /// Whether it hides the alert of a stay that had no exit, which the entry with a stamp logged.
    boolean hidesOpen(String episode, long alertStamp) {
      return alertStamp < ended.getOrDefault(episode, 0L);
    }

    public ErasedPeriod period() {
      return ErasedPeriod.loggedAt(order, clock.millis(stamp));
    }

    /// See [ErasedPeriod#covers].
    public boolean covers(long firstMillis, long lastMillis, long loggedMillis) {
      return period().covers(firstMillis, lastMillis, loggedMillis);
    }

    /// The same, for what the entry with a stamp logged.
    public boolean coversAt(long firstMillis, long lastMillis, long entryStamp) {
      return covers(
          firstMillis, lastMillis, entryStamp < stamp ? clock.millis(entryStamp) : Long.MAX_VALUE);
    }

    /// Whether it covers a row that is saved under `savedMillis`. The engine dates one with no
    /// `time` by its entry, so the row also goes with the alerts and visits of that moment.
    public boolean coversRow(PositionCursor row, long savedMillis, long cameMillis) {
      long entryMillis = row.loggedAtMillis();
      return covers(savedMillis, savedMillis, cameMillis)
          || (goesByEntries && isDatedByEntry(row) && covers(entryMillis, entryMillis, cameMillis));
    }

    /// No segment has rows from both sides of an erasure or a set-back, so the end of a row's tells
    /// what came first, whatever the clocks said.
    private long cameMillis(PositionCursor row, long segmentLastStamp) {
      if (row.loggedAtMillis() == Position.ABSENT) {
        return 0;
      }
      return segmentLastStamp < stamp
          ? clock.correctedMillis(row.loggedAtMillis(), segmentLastStamp)
          : Long.MAX_VALUE;
    }
  }

  private final List<Logged> all;
  private final Map<String, Logged> byId = new HashMap<>();
  private final Long2ObjectMap<List<Logged>> byDevice = new Long2ObjectOpenHashMap<>();
  private final Map<String, List<Logged>> wholeOperators = new HashMap<>();

  public Erased(List<Logged> all) {
    this.all = all;
    for (Logged each : all) {
      byId.put(each.order.id(), each);
      String operator = each.order.operator();
      String device = each.order.device();
      if (device == null) {
        wholeOperators.computeIfAbsent(operator, _ -> new ArrayList<>()).add(each);
      } else {
        long hash = DeviceKey.tableHash(DeviceKey.of(operator, device), 0);
        byDevice.computeIfAbsent(hash, _ -> new ArrayList<>()).add(each);
      }
    }
  }

  public List<Logged> all() {
    return all;
  }

  public @Nullable Logged withId(String id) {
    return byId.get(id);
  }

  /// Those of the device whose [DeviceKey] is at `offset`.
  public List<Logged> of(byte[] key, int offset) {
    List<Logged> own = byDevice.isEmpty() ? null : byDevice.get(DeviceKey.tableHash(key, offset));
    List<Logged> operators =
        wholeOperators.isEmpty()
            ? List.of()
            : wholeOperators.getOrDefault(DeviceKey.operator(key, offset), List.of());
    return own == null
        ? operators
        : Stream.concat(
                own.stream().filter(each -> each.order.names(key, offset)), operators.stream())
            .toList();
  }

  /// Those that were hidden by an entry after this stamp.
  public Erased hiddenAfter(long stamp) {
    return new Erased(all.stream().filter(each -> each.dueStamp() > stamp).toList());
  }

  private static boolean isDatedByEntry(PositionCursor row) {
    return row.timeMillis() == Position.ABSENT
        && row.loggedAtMillis() != Position.ABSENT
        && !row.isImported()
        && row.event() == ClusterEvent.NONE;
  }

  /// The one of a device's erasures that covers a saved row, if any does.
  static @Nullable Logged covering(List<Logged> own, PositionCursor row, long segmentLastStamp) {
    for (int i = 0; i < own.size(); i++) {
      long millis = PositionArchive.takenAtMillis(row);
      long logged = own.get(i).cameMillis(row, segmentLastStamp);
      if (own.get(i).order.takesRows() && own.get(i).coversRow(row, millis, logged)) {
        return own.get(i);
      }
    }
    return null;
  }
}
