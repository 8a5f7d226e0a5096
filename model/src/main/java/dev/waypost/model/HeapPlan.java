package dev.waypost.model;

/// The one division of a process's heap. Safe for any thread.
///
/// The budget has a part for what stays and one for what passes. Everything else that grows with
/// the heap is a [Part]. They cannot all have their usual room beside a full budget, so the large
/// ones shrink as the live heap grows. Beyond that, each [Mark] gives up something more.
public final class HeapPlan {
  public static final HeapPlan HERE = new HeapPlan(Runtime.getRuntime().maxMemory());

  /// How a part fits in.
  public enum Kind {
    /// It shrinks when the heap is short, which costs only time.
    YIELDS,
    /// It is small, and keeps its room.
    FIXED,
    /// It is held only while something is on its way, and the [Mark]s guard against many at once.
    PASSES,
    /// It is counted in the budget, with its devices.
    COUNTED
  }

  /// Each has one part of the heap in so many.
  public enum Part {
    /// Positions that are not yet in a segment. They may overrun it by a quarter.
    OPEN_SEGMENTS(5, Kind.YIELDS),
    LARGE_EPISODES(6, Kind.YIELDS),
    TILES(8, Kind.YIELDS),
    IDLE_WORDS(16, Kind.YIELDS),
    /// Alerts that are kept for a save. This is several times what those of a round take.
    FINDINGS(20, Kind.YIELDS),
    IDLE_SHEETS(32, Kind.YIELDS),
    COPIED_ZONES(32, Kind.FIXED),
    IDLE_BATCHES(64, Kind.FIXED),
    TAGS(64, Kind.FIXED),
    IDLE_CHUNKS(256, Kind.FIXED),
    SEGMENT_INDEXES(256, Kind.FIXED),
    /// As much as two nodes could have credit for.
    OWNERS_QUEUE(8, Kind.PASSES),
    SINK_PAGES(10, Kind.PASSES),
    KAFKA_FETCHES(12, Kind.PASSES),
    KAFKA_BATCHES(16, Kind.PASSES),
    CREDIT(16, Kind.PASSES),
    REJUDGED_TRACKS(16, Kind.PASSES),
    LONG_PASTS(12, Kind.COUNTED);

    private final int oneIn;
    private final Kind kind;

    Part(int oneIn, Kind kind) {
      this.oneIn = oneIn;
      this.kind = kind;
    }

    public Kind kind() {
      return kind;
    }
  }

  /// Sizes of the live heap, in the order in which it reaches them.
  public enum Mark {
    /// The parts that yield begin to.
    EASY(70),
    /// They are at their least, and standbys go.
    SHORT(80),
    /// Nobody gets new devices, and those that hold most positions are refused.
    TIGHT(85),
    /// All positions are refused.
    FULL(90);

    private final int percent;

    Mark(int percent) {
      this.percent = percent;
    }
  }

  /// What a part that yields keeps of its room.
  private static final double LEAST_KEPT = 0.125;

  /// Room for the largest request with the rows made from it, twice over.
  private static final long MIN_PASSING_BYTES = 256L << 20;

  private static final long MAX_PASSING_BYTES = 1L << 30;

  /// What the budget leaves, unless that is under a quarter or over two fifths of the heap.
  private static final long LEFT_BYTES = 1_600L << 20;

  private final long heapBytes;
  private volatile long liveBytes;
  private volatile double kept = 1;

  public HeapPlan(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  public long heapBytes() {
    return heapBytes;
  }

  /// The budget for requests and answers.
  public long passingBytes() {
    return Math.clamp(heapBytes / 5, MIN_PASSING_BYTES, MAX_PASSING_BYTES);
  }

  /// The budget for devices and groups.
  public long stayingBytes() {
    long leftBytes = Math.clamp(LEFT_BYTES, heapBytes / 4, heapBytes - heapBytes / 5 * 3);
    return Math.max(heapBytes / 5, heapBytes - leftBytes - passingBytes());
  }

  /// How far what known devices remember may overdraw that budget, as the other parts yield.
  public long mostStayingBytes() {
    return Math.max(stayingBytes(), heapBytes / 5 * 3);
  }

  /// The room that a part has now.
  public long bytes(Part part) {
    long usual = heapBytes / part.oneIn;
    return part.kind == Kind.YIELDS ? (long) (usual * kept) : usual;
  }

  public long bytes(Mark mark) {
    return heapBytes / 100 * mark.percent;
  }

  public boolean isAt(Mark mark) {
    return liveBytes >= bytes(mark);
  }

  /// What collections have lately left in use, or 0 if none has looked at the whole heap yet.
  public long liveBytes() {
    return liveBytes;
  }

  public void setLiveBytes(long bytes) {
    liveBytes = bytes;
    double shortage = (double) (bytes - bytes(Mark.EASY)) / (bytes(Mark.SHORT) - bytes(Mark.EASY));
    kept = Math.clamp(1 - shortage, LEAST_KEPT, 1);
  }
}
