package dev.waypost.store;

import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.model.Position.UNKNOWN;

import dev.waypost.model.BitReader;
import dev.waypost.model.BitWriter;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.Halves;
import dev.waypost.model.Hindrance;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/// Codes one device's positions, in arrival order and without loss, as runs of rows that have the
/// same fields. One instance serves one thread.
///
/// ```
/// run   = 1 bit, the last | 5 bits of rows - 1 | 6 bits, which fields it has | later | more | exact
///         | a column for each field, as [ColumnCodec] writes it
/// later = only for rules after 4: 2 bits of 0, which no `more` begins with | 3 bits, version - 4
/// more  = only if those 6 bits show neither seq nor time: 5 bits, for seq, time, a column of
///         logged times, and the rows' event
/// exact = only if that event is ClusterEvent.MORE: 2 bits, for the columns of their Hindrance
/// ```
///
/// The `seq` is stored less the row's number, and the time of arrival as its lag behind the
/// position's own whole second, so that both are mostly constant. Rows have a logged time and a
/// catalog version if their run has `more`. With no column, the first is their time of arrival.
/// Those of an `exact` run were judged by rules 4 or later, and their lag is behind their own
/// millisecond.
final class TrackCodec {
  private static final int ROWS_BITS = 5;
  private static final int RUN_BITS = 1 + ROWS_BITS;
  private static final int RUN_ROWS = 1 << ROWS_BITS;

  // The columns. A row may lack the first six.
  private static final int SEQ = 0;
  private static final int TIME = 1;
  private static final int EPOCH = 2;
  private static final int FLOOR = 3;
  private static final int ACCURACY = 4;
  private static final int SPEED = 5;
  private static final int LAG = 6;
  private static final int LAT = 7;
  private static final int LON = 8;
  private static final int VERSION = 9;
  private static final int LOGGED = 10;
  private static final int STOOD = 11;
  private static final int TERMS = 12;
  private static final int COLUMNS = 13;
  static final int OPTIONAL = 6;
  static final int HAS_EPOCH = 1 << EPOCH;
  static final int HAS_FLOOR = 1 << FLOOR;
  private static final int ALWAYS = 1 << LAG | 1 << LAT | 1 << LON;
  private static final int ORDERED = 1 << SEQ | 1 << TIME;
  private static final int MORE_BITS = 3 + ClusterEvent.BITS;
  private static final int EXACT_BITS = 2;

  /// The columns that a run leaves out if all its rows have the usual value.
  private static final int SPARSE = 1 << LOGGED | 1 << STOOD | 1 << TERMS;

  /// A run's fields have a bit for each column, and above these its event.
  private static final int EVENT_SHIFT = COLUMNS;

  /// What senders often round each column to: seconds, metres, and six decimals of a degree.
  private static final int[] ROUND_UNITS = {1, 1000, 1, 1, 10, 10, 1000, 10, 10, 1, 1000, 1, 1};

  private long startMillis;

  /// Those of one run, column after column.
  private final long[] values = new long[COLUMNS * RUN_ROWS];

  /// Each column's last value in the runs before.
  private final long[] before = new long[COLUMNS];

  private final BitWriter bits = new BitWriter();
  private final ColumnCodec columns = new ColumnCodec();
  private int rows;
  private int fields;
  private Rules rules = Rules.V4;

  /// For the tracks of the segment that starts after this stamp.
  TrackCodec(long afterStamp) {
    moveTo(afterStamp);
  }

  /// Goes on with the tracks of another segment.
  void moveTo(long afterStamp) {
    startMillis = afterStamp / 1_000_000 * 1000;
  }

  void begin() {
    Arrays.fill(before, 0);
    before[TIME] = startMillis;
    bits.clear();
    rows = 0;
    fields = 0;
  }

  /// Which of the fields that a row may lack it has. One sender's devices differ in having accuracy
  /// and speed, so those take no branch.
  static int fieldsOf(long epoch, long seq, long time, int accuracy, int speed, long floor) {
    return (seq == ABSENT ? 0 : 1 << SEQ)
        | (time == ABSENT ? 0 : 1 << TIME)
        | (epoch == ABSENT ? 0 : HAS_EPOCH)
        | (floor == ABSENT ? 0 : HAS_FLOOR)
        | (~accuracy >>> (Integer.SIZE - 1)) << ACCURACY
        | (~speed >>> (Integer.SIZE - 1)) << SPEED;
  }

  /// Adds a row that holds its own times and version.
  void add(PositionCursor row) {
    Logging logging = Logging.NONE.orThatOf(row);
    long time = row.timeMillis();
    startRow(
        fieldsOf(row.epoch(), row.seq(), time, row.accuracyDm(), row.speedDmps(), row.floor()),
        logging,
        row.receivedAtMillis() == ABSENT ? logging.receivedMillis() : row.receivedAtMillis());
    setHindrance(logging.hindrance().stoodMillis(), logging.hindrance().terms());
    setSent(
        row.epoch(),
        row.seq(),
        time,
        Halves.pair(row.lonE7(), row.latE7()),
        Halves.pair(row.accuracyDm(), row.speedDmps()),
        row.floor());
  }

  /// Adds a row to the track, which [#setHindrance] and [#setSent] then fill in.
  ///
  /// @param sent see [#fieldsOf]
  void startRow(int sent, Logging logging, long receivedMillis) {
    Rules judgedBy = logging.rules();
    boolean exact = !judgedBy.isBeforeV4();
    long logged = logging.loggedMillis();
    int has =
        sent
            | ALWAYS
            | (logged == ABSENT ? 0 : 1 << VERSION)
            | (exact ? ClusterEvent.MORE : logging.event().ordinal()) << EVENT_SHIFT;
    if (rows == RUN_ROWS
        || (rows > 0 && (has != (fields & ~SPARSE) || (exact && judgedBy != rules)))) {
      writeRun(false);
    }
    if (judgedBy != rules) {
      rules = judgedBy;
    }
    fields |= has | (logged == ABSENT || logged == receivedMillis ? 0 : 1 << LOGGED);
    int at = rows++;
    values[LAG * RUN_ROWS + at] = receivedMillis;
    values[VERSION * RUN_ROWS + at] = logging.version();
    values[LOGGED * RUN_ROWS + at] = logged - startMillis;
  }

  void setHindrance(long stoodMillis, long terms) {
    fields |= (stoodMillis == 0 ? 0 : 1 << STOOD) | (terms == 0 ? 0 : 1 << TERMS);
    values[STOOD * RUN_ROWS + rows - 1] = stoodMillis;
    values[TERMS * RUN_ROWS + rows - 1] = terms;
  }

  /// A field that the row lacks may have any value. Pairs are [Halves].
  void setSent(long epoch, long seq, long time, long lonLat, long accuracySpeed, long floor) {
    int at = rows - 1;
    values[SEQ * RUN_ROWS + at] = seq - at;
    values[TIME * RUN_ROWS + at] = time;
    values[EPOCH * RUN_ROWS + at] = epoch;
    values[FLOOR * RUN_ROWS + at] = floor;
    values[ACCURACY * RUN_ROWS + at] = Halves.high(accuracySpeed);
    values[SPEED * RUN_ROWS + at] = Halves.low(accuracySpeed);
    values[LAG * RUN_ROWS + at] -= lagOrigin(time);
    values[LAT * RUN_ROWS + at] = Halves.low(lonLat);
    values[LON * RUN_ROWS + at] = Halves.high(lonLat);
  }

  /// The track, whose bits are valid until the next [#begin]. It has at least one row.
  CodedTrack finish(long rank, byte[] key) {
    writeRun(true);
    return new CodedTrack(rank, key, bits.array(), 0, bits.finish());
  }

  private void writeRun(boolean last) {
    boolean more = has(VERSION);
    int shown = fields & ((1 << OPTIONAL) - 1) & ~(more ? ORDERED : 0);
    columns.put((last ? 1 : 0) | (rows - 1) << 1 | shown << RUN_BITS, RUN_BITS + OPTIONAL);
    if (more) {
      if (rules.has(Provision.ROWS_NAME_THEIR_RULES)) {
        columns.put((rules.number() - Rules.V4.number()) << 2, MORE_BITS);
      }
      columns.put(
          (fields & ORDERED) | (has(LOGGED) ? 4 : 0) | (fields >>> EVENT_SHIFT) << 3, MORE_BITS);
    }
    if (isExact()) {
      columns.put(fields >>> STOOD & ((1 << EXACT_BITS) - 1), EXACT_BITS);
    }
    for (int left = fields & ((1 << COLUMNS) - 1); left != 0; left &= left - 1) {
      int column = Integer.numberOfTrailingZeros(left);
      int from = column * RUN_ROWS;
      long previous = before[column];
      before[column] = values[from + rows - 1];
      columns.add(values, from, from + rows, previous, ROUND_UNITS[column]);
    }
    columns.drainTo(bits);
    rows = 0;
    fields = 0;
  }

  /// Adds a track's rows to `out`, each with its time of arrival. A track can be very long, so
  /// `goOn` is asked after every few rows, and may empty `out`. Returns whether it always said yes.
  boolean decode(CodedTrack track, PositionWriter out, BooleanSupplier goOn) {
    begin();
    var in = new BitReader(track.bits(), track.offset(), track.length());
    for (boolean last = false; !last; ) {
      last = in.take(1) != 0;
      readRun(in);
      for (int i = 0; i < rows; i++) {
        long time = value(TIME, i, ABSENT);
        long received = lagOrigin(time) + value(LAG, i);
        out.add(
            track.key(),
            0,
            value(EPOCH, i, ABSENT),
            has(SEQ) ? value(SEQ, i) + i : ABSENT,
            time,
            (int) value(LAT, i),
            (int) value(LON, i),
            (int) value(ACCURACY, i, UNKNOWN),
            (int) value(SPEED, i, UNKNOWN),
            value(FLOOR, i, ABSENT),
            received);
        if (has(VERSION)) {
          long logged = has(LOGGED) ? startMillis + value(LOGGED, i) : received;
          if (isExact()) {
            Hindrance hindrance = Hindrance.of(value(STOOD, i, 0), value(TERMS, i, 0));
            out.markLogged(logged, value(VERSION, i), rules, hindrance);
          } else {
            out.markLogged(logged, value(VERSION, i), ClusterEvent.of(fields >>> EVENT_SHIFT));
          }
        }
      }
      if (!goOn.getAsBoolean()) {
        return false;
      }
    }
    return true;
  }

  private void readRun(BitReader in) {
    rows = (int) in.take(ROWS_BITS) + 1;
    fields = (int) in.take(OPTIONAL) | ALWAYS;
    if ((fields & ORDERED) == 0) {
      int more = (int) in.take(MORE_BITS);
      rules = Rules.V4;
      if ((more & ORDERED) == 0) {
        rules = Rules.of(Rules.V4.number() + (more >>> 2));
        more = (int) in.take(MORE_BITS);
      }
      fields |=
          1 << VERSION
              | (more & ORDERED)
              | (more >>> 2 & 1) << LOGGED
              | (more >>> 3) << EVENT_SHIFT;
      fields |= isExact() ? (int) in.take(EXACT_BITS) << STOOD : 0;
    }
    for (int column = 0; column < COLUMNS; column++) {
      if (has(column)) {
        int from = column * RUN_ROWS;
        ColumnCodec.read(in, values, from, from + rows, before[column], ROUND_UNITS[column]);
        before[column] = values[from + rows - 1];
      }
    }
  }

  private long value(int column, int row) {
    return values[column * RUN_ROWS + row];
  }

  private long value(int column, int row, long missing) {
    return has(column) ? value(column, row) : missing;
  }

  private boolean has(int column) {
    return (fields & 1 << column) != 0;
  }

  private boolean isExact() {
    return fields >>> EVENT_SHIFT == ClusterEvent.MORE;
  }

  private long lagOrigin(long timeMillis) {
    return !has(TIME) ? startMillis : isExact() ? timeMillis : timeMillis / 1000 * 1000;
  }
}
