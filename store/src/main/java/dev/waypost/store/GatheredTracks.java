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
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/// Brings together each device's positions of a period, which lie spread over many segments. It
/// reads each segment once, in order, and keeps the tracks coded until they are asked for. For one
/// thread at a time.
///
/// ```
/// piece = blob device key | varint start of its segment | blob bits
/// ```
public final class GatheredTracks implements AutoCloseable {
  /// The rows that were saved after a stamp and by a time, and that pass a test.
  public record Saved(long sinceStamp, long throughMillis, Predicate<PositionCursor> counts) {}

  private record Piece(long afterStamp, CodedTrack coded) {}

  private final PositionArchive archive;
  private final Selection period;
  private final SlotRange slots;
  private final Predicate<String> isWanted;
  private final Saved saved;
  private final SlotPiles piles;
  private final boolean skipsSegments;
  private final int segments;
  private final Set<String> withEarlierRows = new HashSet<>();
  private final Set<String> withLaterRows = new HashSet<>();
  private final PositionWriter decoded = new PositionWriter();
  private final ByteWriter record = new ByteWriter();
  private TrackCodec codec = new TrackCodec(0);
  private long codecStamp;
  private long readStamp;

  /// It leaves out erased rows, and closes `piles`.
  public GatheredTracks(
      PositionArchive archive,
      Selection period,
      SlotRange slots,
      Predicate<String> isWanted,
      Saved saved,
      SlotPiles piles) {
    this.archive = archive;
    this.period = period;
    this.slots = slots;
    this.isWanted = isWanted;
    this.saved = saved;
    this.piles = piles;
    skipsSegments = !archive.isInOldestSegment(saved.sinceStamp);
    readStamp = skipsSegments ? saved.sinceStamp : 0;
    segments = archive.segmentsAfter(readStamp);
  }

  /// Reads one more segment, or returns false if all have been read.
  public boolean readSegment() throws IOException {
    if (readStamp / 1000 > saved.throughMillis) {
      return false;
    }
    readStamp =
        archive.readSegment(
            readStamp, period.operator(), slots, stamp -> coded -> sift(new Piece(stamp, coded)));
    return true;
  }

  public void readAll() throws IOException {
    boolean more = true;
    while (more) {
      more = readSegment();
    }
  }

  /// From 0 to 1.
  public double shareRead() {
    return Math.max(0, 1 - archive.segmentsAfter(readStamp) / (segments + 1.0));
  }

  private boolean sift(Piece piece) throws IOException {
    CodedTrack coded = piece.coded;
    String device = DeviceKey.device(coded.key(), 0);
    if (!isWanted.test(device)) {
      return true;
    }
    var times = new LongSummaryStatistics();
    boolean[] isRetired = {false};
    decode(
        piece,
        row -> {
          isRetired[0] |= row.event() == ClusterEvent.RETIRED;
          if (row.event() == ClusterEvent.NONE) {
            times.accept(PositionArchive.takenAtMillis(row));
          }
        });
    if (times.getMin() < period.fromMillis()) {
      withEarlierRows.add(device);
    }
    if (times.getMax() >= period.toMillis()) {
      withLaterRows.add(device);
    }
    if (isRetired[0] || period.overlaps(times.getMin(), times.getMax())) {
      record.clear();
      record.blob(coded.key()).varint(piece.afterStamp);
      record.blob(coded.bits(), coded.offset(), coded.length());
      piles.add(DeviceKey.slot(DeviceKey.hash(coded.key(), 0)), record);
    }
    return true;
  }

  private void decode(Piece piece, Consumer<PositionCursor> taker) {
    if (piece.afterStamp != codecStamp) {
      codecStamp = piece.afterStamp;
      codec = new TrackCodec(codecStamp);
    }
    List<Erased.Logged> erasures = archive.erased().of(piece.coded.key(), 0);
    codec.decode(
        piece.coded,
        decoded,
        () -> {
          for (PositionCursor row = decoded.cursor(); row.next(); ) {
            if (row.loggedAtMillis() <= saved.throughMillis
                && saved.counts.test(row)
                && Erased.covering(erasures, row) == null) {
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
      int length = in.count();
      var coded =
          new CodedTrack(CodedTrack.rankOf(key, 0), key, in.array(), in.skip(length), length);
      tracks
          .computeIfAbsent(
              DeviceKey.device(key, 0), device -> new Track(device, new ArrayList<>(), Set.of()))
          .pieces
          .add(new Piece(afterStamp, coded));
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
    private final List<Piece> pieces;
    private final Set<Long> leftOut;

    private Track(String device, List<Piece> pieces, Set<Long> leftOut) {
      this.pieces = pieces;
      this.leftOut = leftOut;
      this.device = device;
    }

    /// Without the rows of these times.
    public Track without(Set<Long> times) {
      return new Track(device, pieces, times);
    }

    public String device() {
      return device;
    }

    public Selection period() {
      return period.withDevice(device);
    }

    /// Whether no earlier position is kept.
    public boolean isFromStart() {
      return !skipsSegments && !withEarlierRows.contains(device);
    }

    /// Whether no later one had been saved.
    public boolean isToEnd() {
      return !withLaterRows.contains(device);
    }

    /// In order of arrival.
    public void forEach(Consumer<PositionCursor> taker) {
      Consumer<PositionCursor> sifting =
          row -> {
            if (leftOut.isEmpty() || !leftOut.contains(row.timeMillis())) {
              taker.accept(row);
            }
          };
      pieces.forEach(piece -> decode(piece, sifting));
    }
  }
}
