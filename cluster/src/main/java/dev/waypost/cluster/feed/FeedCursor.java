package dev.waypost.cluster.feed;

import dev.waypost.cluster.query.Tokens;
import dev.waypost.model.ByteReader;
import dev.waypost.model.MalformedException;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// A reader's place in the feed: for each run of slots, a place in the log of whichever shard has
/// them. It names no shard or node, so it outlives failovers and splits. Immutable.
///
/// Neighbours at the same place are one run. In a large cluster [Feed] reads all shards up to one
/// common stamp, the `round`, so that there are only ever a few runs.
public final class FeedCursor {
  /// Before the oldest alert that is kept.
  public static final FeedCursor START = everywhere(AlertPlace.START);

  /// The slots of `slots` are all at `place`.
  public record Run(SlotRange slots, AlertPlace place) {}

  /// The first slot of each run, in order, and its place.
  @SuppressWarnings("ArrayRecordComponent") // They never change.
  private record Places(int[] starts, AlertPlace[] all) {
    int runAt(int slot) {
      int found = Arrays.binarySearch(starts, slot);
      return found < 0 ? ~found - 1 : found;
    }

    int endOf(int run) {
      return run + 1 < starts.length ? starts[run + 1] : SlotRange.SLOTS;
    }
  }

  private final Places places;
  private final long round;
  private final boolean skipsExpired;
  private final long begunStamp;
  private final int branch;

  private FeedCursor(Places places, long round, boolean skipsExpired, long begunStamp, int branch) {
    this.branch = branch;
    this.places = places;
    this.round = round;
    this.skipsExpired = skipsExpired;
    this.begunStamp = begunStamp;
  }

  /// Before the first alert that was logged at or after this time, by the shard owners' clocks.
  public static FeedCursor loggedFrom(Instant time) {
    return everywhere(AlertPlace.after(Math.max(0, stampOf(time) - 1))).skippingExpired();
  }

  /// Reads [#toString], `start`, or a time in ISO 8601.
  public static FeedCursor parse(String text) {
    if (isToken(text)) {
      return Tokens.FEED.read(text, FeedCursor::readFrom);
    }
    return text.equals("start") ? START : loggedFrom(parseTime(text));
  }

  /// Whether a text is meant as one that some cluster gave out.
  static boolean isToken(String text) {
    return !text.equals("start") && !text.contains(":");
  }

  private static Instant parseTime(String text) {
    try {
      Instant time = Instant.parse(text);
      var _ = stampOf(time);
      return time;
    } catch (RuntimeException _) {
      throw new MalformedException("a cursor that is a time looks like 2027-01-05T10:00:00Z");
    }
  }

  static long stampOf(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  private static FeedCursor everywhere(AlertPlace place) {
    return new FeedCursor(new Places(new int[] {0}, new AlertPlace[] {place}), 0, false, 0, 0);
  }

  /// The runs, cut to fit a range of slots.
  public List<Run> runs(SlotRange range) {
    List<Run> runs = new ArrayList<>(1);
    for (int slot = range.from(), run = places.runAt(slot); slot < range.to(); run++) {
      int end = Math.min(range.to(), places.endOf(run));
      runs.add(new Run(new SlotRange(slot, end), places.all[run]));
      slot = end;
    }
    return runs;
  }

  /// This cursor with some slots at another place.
  public FeedCursor with(SlotRange slots, AlertPlace place) {
    int first = places.runAt(slots.from());
    if (places.endOf(first) >= slots.to() && places.all[first].equals(place)) {
      return this;
    }
    var starts = new IntArrayList(runCount() + 2);
    List<AlertPlace> all = new ArrayList<>(runCount() + 2);
    for (int slot = 0, run = 0; slot < SlotRange.SLOTS; ) {
      boolean moves = slot == slots.from();
      AlertPlace next = moves ? place : places.all[run];
      if (all.isEmpty() || !all.getLast().equals(next)) {
        starts.add(slot);
        all.add(next);
      }
      int end = places.endOf(run);
      slot = moves ? slots.to() : slot < slots.from() ? Math.min(end, slots.from()) : end;
      while (run + 1 < runCount() && places.endOf(run) <= slot) {
        run++;
      }
    }
    var moved = new Places(starts.toIntArray(), all.toArray(AlertPlace[]::new));
    return new FeedCursor(moved, round, skipsExpired, begunStamp, branch);
  }

  int runCount() {
    return places.starts.length;
  }

  /// The stamp that the shards are being read up to, or 0 between rounds.
  long round() {
    return round;
  }

  FeedCursor inRound(long stamp) {
    return new FeedCursor(places, stamp, skipsExpired, begunStamp, branch);
  }

  /// That of the cluster which gave it out: see [Restores].
  int branch() {
    return branch;
  }

  FeedCursor on(int newBranch) {
    return new FeedCursor(places, round, skipsExpired, begunStamp, newBranch);
  }

  /// Whether its reader, at a place, goes without alerts that a shard had dropped by a stamp. One
  /// that begins at the start, at a time or after a refusal does, if they were gone by then.
  boolean forgives(AlertPlace place, long droppedStamp) {
    return acceptsLossAt(place) && (begunStamp == 0 || droppedStamp <= begunStamp);
  }

  /// A stamp by which its reader knows that alerts have been dropped, or 0.
  public long begunStamp() {
    return begunStamp;
  }

  /// This cursor for a reader who goes without what had been dropped when the feed ended at `end`.
  public FeedCursor knowingOfLossesBy(FeedCursor end) {
    long stamp = Arrays.stream(end.places.all).mapToLong(AlertPlace::stamp).max().orElseThrow();
    return new FeedCursor(places, round, true, stamp, branch);
  }

  /// Whether its reader begins with what is kept, as from the start or a time.
  public boolean acceptsLoss() {
    return Arrays.stream(places.all).anyMatch(this::acceptsLossAt);
  }

  private boolean acceptsLossAt(AlertPlace place) {
    return skipsExpired || place.equals(AlertPlace.START);
  }

  /// This cursor for a reader who begins anew, and accepts that some alerts are gone.
  FeedCursor skippingExpired() {
    return new FeedCursor(places, round, true, 0, branch);
  }

  /// This cursor once its reader has caught up.
  FeedCursor skippingNothing() {
    return new FeedCursor(places, round, false, 0, branch);
  }

  /// This cursor as a reader of some slots gets it back, whose reading began no later than a stamp.
  FeedCursor begunBy(long stamp, SlotRange slots) {
    boolean accepts = runs(slots).stream().map(Run::place).anyMatch(this::acceptsLossAt);
    return new FeedCursor(
        places, round, skipsExpired, !accepts ? 0 : begunStamp == 0 ? stamp : begunStamp, branch);
  }

  private static FeedCursor readFrom(ByteReader in) {
    boolean skipsExpired = in.bool();
    long round = in.varint();
    var starts = new IntArrayList();
    List<AlertPlace> all = new ArrayList<>();
    long stamp = round;
    for (int slot = 0; slot < SlotRange.SLOTS; ) {
      int sizeAndWithin = in.count();
      boolean withinEntry = (sizeAndWithin & 1) != 0;
      stamp += in.signed();
      starts.add(slot);
      all.add(new AlertPlace(stamp, withinEntry ? in.count() : 0, withinEntry ? in.count() : 0));
      slot = new SlotRange(slot, slot + (sizeAndWithin >> 1)).to();
    }
    var places = new Places(starts.toIntArray(), all.toArray(AlertPlace[]::new));
    long begunStamp = in.hasMore() ? in.varint() : 0;
    return new FeedCursor(places, round, skipsExpired, begunStamp, in.hasMore() ? in.count() : 0);
  }

  /// The text that users hold: about seven characters a run.
  @Override
  public String toString() {
    return Tokens.FEED.write(
        out -> {
          out.bool(skipsExpired).varint(round);
          long stamp = round;
          for (Run run : runs(SlotRange.ALL)) {
            AlertPlace place = run.place();
            boolean withinEntry = place.group() != 0;
            out.varint(2L * run.slots().size() + (withinEntry ? 1 : 0))
                .signed(place.stamp() - stamp);
            if (withinEntry) {
              out.varint(place.group()).varint(place.alert());
            }
            stamp = place.stamp();
          }
          if (begunStamp != 0 || branch != 0) {
            out.varint(begunStamp);
          }
          if (branch != 0) {
            out.varint(branch);
          }
        });
  }
}
