package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Brings together each device's positions of a period, which lie spread over many segments. It
/// reads each segment once, in order, and keeps the tracks coded until they are asked for. For one
/// thread at a time.
///
/// ```
/// piece = blob device key | varint start of its segment | varint its end | blob bits
/// ```
public final class GatheredTracks implements AutoCloseable {
  /// An operator's rows that were saved after a stamp and by a time, and that pass a test.
  public record Saved(String operator, long sinceStamp, long throughMillis, RowTest counts) {}

  @FunctionalInterface
  public interface RowTest {
    /// @param savedMillis the row's own, unless the clocks have since been set back
    boolean test(PositionCursor row, long savedMillis);
  }

  private record Piece(long afterStamp, long lastStamp, CodedTrack coded) {}

  private final PositionArchive archive;
  private final Function<String, @Nullable Selection> periods;
  private final SlotRange slots;
  private final Saved saved;
  private final SlotPiles piles;
  private final boolean skipsSegments;
  private final int segments;
  private final Map<String, Long> earlierMillis = new HashMap<>();
  private final Map<String, Long> laterMillis = new HashMap<>();
  private final PositionWriter decoded = new PositionWriter();
  private final ByteWriter record = new ByteWriter();
  private final TrackCodec codec = new TrackCodec(0);
  private final StampClock clock;

  /// All that counts is in the segment that starts here, or in an earlier one.
  private final long headAfterStamp;

  private long readStamp;
  private boolean isRead;

  /// It leaves out erased rows, and closes `piles`.
  ///
  /// @param periods gives each device's, or null for one that is not wanted
  public GatheredTracks(
      PositionArchive archive,
      Function<String, @Nullable Selection> periods,
      SlotRange slots,
      Saved saved,
      SlotPiles piles) {
    this.archive = archive;
    this.periods = periods;
    this.slots = slots;

    this.saved = saved;
    clock = archive.clock();
    headAfterStamp = archive.headAfterStamp();
    this.piles = piles;
    skipsSegments = !archive.isInOldestSegment(saved.sinceStamp);
    readStamp = skipsSegments ? saved.sinceStamp : 0;
    segments = archive.segmentsAfter(readStamp);
  }

  /// Reads one more segment, or returns false if all have been read.
  public boolean readSegment() throws IOException {
    if (isRead) {
      return false;
    }
    readStamp =
        archive.readSegment(
            readStamp,
            saved.operator(),
            slots,
            (after, last) -> coded -> sift(new Piece(after, last, coded)));
    isRead = readStamp > headAfterStamp;
    return true;
  }

  /// The devices that have positions outside their periods.
  public Stream<String> heardOutside() {
    return Stream.concat(earlierMillis.keySet().stream(), laterMillis.keySet().stream());
  }

  /// Whether it leaves any older segment unread.
  public boolean skipsSegments() {
    return skipsSegments;
  }

  /// The track of a device that has no row in its period.
  public Track emptyTrackOf(String device) {
    return new Track(device);
  }

  /// From 0 to 1.
  public double shareRead() {
    return Math.max(0, 1 - archive.segmentsAfter(readStamp) / (segments + 1.0));
  }

  private boolean sift(Piece piece) throws IOException {
    CodedTrack coded = piece.coded;
    String device = DeviceKey.device(coded.key(), 0);
    Selection period = periods.apply(device);
    if (period == null) {
      return true;
    }
    var earlier = new LongSummaryStatistics();
    var within = new LongSummaryStatistics();
    var later = new LongSummaryStatistics();
    boolean[] hasEvent = {false};
    decode(
        piece,
        row -> {
          hasEvent[0] |= row.event() != ClusterEvent.NONE;
          if (row.event() == ClusterEvent.NONE) {
            long millis = PositionArchive.takenAtMillis(row);
            (millis < period.fromMillis() ? earlier : millis < period.toMillis() ? within : later)
                .accept(millis);
          }
        });
    if (earlier.getCount() > 0) {
      earlierMillis.merge(device, earlier.getMax(), Math::max);
    }
    if (later.getCount() > 0) {
      laterMillis.merge(device, later.getMin(), Math::min);
    }
    if (hasEvent[0] || within.getCount() > 0) {
      record.clear();
      record.blob(coded.key()).varint(piece.afterStamp).varint(piece.lastStamp);
      record.blob(coded.bits(), coded.offset(), coded.length());
      piles.add(DeviceKey.slot(DeviceKey.hash(coded.key(), 0)), record);
    }
    return true;
  }

  private void decode(Piece piece, Consumer<PositionCursor> taker) {
    codec.moveTo(piece.afterStamp);
    List<Erased.Logged> erasures = archive.erased().of(piece.coded.key(), 0);
    codec.decode(
        piece.coded,
        decoded,
        () -> {
          for (PositionCursor row = decoded.cursor(); row.next(); ) {
            long savedMillis = clock.correctedMillis(row.loggedAtMillis(), piece.lastStamp);
            if (savedMillis <= saved.throughMillis
                && saved.counts.test(row, savedMillis)
                && Erased.covering(erasures, row, piece.lastStamp) == null) {
              taker.accept(row);
            }
          }
          decoded.clear();
          return true;
        });
  }

  /// The first slot from this one on that has a track, or [SlotRange#SLOTS].
  public int nextSlot(int slot) {
    return piles.next(slot);
  }

  /// The memory that [#tracksAt] needs.
  public long sizeBytes(int slot) {
    return piles.sizeBytes(slot);
  }

  /// In order of device.
  public List<Track> tracksAt(int slot) throws IOException {
    Map<String, Track> tracks = new TreeMap<>();
    for (ByteReader in = piles.read(slot); in.hasMore(); ) {
      byte[] key = in.blob();
      long afterStamp = in.varint();
      long lastStamp = in.varint();
      int length = in.count();
      var coded =
          new CodedTrack(CodedTrack.rankOf(key, 0), key, in.array(), in.skip(length), length);
      tracks
          .computeIfAbsent(DeviceKey.device(key, 0), Track::new)
          .pieces
          .add(new Piece(afterStamp, lastStamp, coded));
    }
    return List.copyOf(tracks.values());
  }

  @Override
  public void close() throws IOException {
    piles.close();
  }

  /// One device's rows of the period, imported ones too, and those that were saved beside them.
  public final class Track {
    private final String device;
    private final List<Piece> pieces = new ArrayList<>();

    private Track(String device) {
      this.device = device;
    }

    public String device() {
      return device;
    }

    public Selection period() {
      return Objects.requireNonNull(periods.apply(device)).withDevice(device);
    }

    /// Whether no earlier position is kept.
    public boolean isFromStart() {
      return !skipsSegments && !earlierMillis.containsKey(device);
    }

    /// Whether no later one had been saved.
    public boolean isToEnd() {
      return !laterMillis.containsKey(device);
    }

    /// The time of the last position that was met before the period, or else the period's start.
    public long earlierMillis() {
      return earlierMillis.getOrDefault(device, period().fromMillis());
    }

    /// That of the first after the period, or else the period's end.
    public long laterMillis() {
      return laterMillis.getOrDefault(device, period().toMillis());
    }

    /// In order of arrival.
    public void forEach(Consumer<PositionCursor> taker) {
      pieces.forEach(piece -> decode(piece, taker));
    }
  }
}
