package dev.waypost.store;

import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.model.Position.UNKNOWN;

import dev.waypost.model.BitReader;
import dev.waypost.model.BitWriter;
import dev.waypost.model.ClusterEvent;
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
///         | field*
/// later = only for rules after 4: 2 bits of 0, which no `more` begins with | 3 bits, version - 4
/// more  = only if those 6 bits show neither seq nor time: 5 bits, for seq, time, a column of
///         logged times, and the rows' event
/// exact = only if that event is ClusterEvent.MORE: 2 bits, for the columns of their Hindrance
/// field = 1 bit, counted in its round unit | column, as [ColumnCodec] writes it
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
  private static final int OPTIONAL = 6;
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

  private final long startMillis;
  private final long[][] columns = new long[COLUMNS][RUN_ROWS];

  /// Each column's last value in the runs before.
  private final long[] before = new long[COLUMNS];

  private final BitWriter bits = new BitWriter();
  private int rows;
  private int fields;
  private Rules rules = Rules.V4;

  /// For the tracks of the segment that starts after this stamp.
  TrackCodec(long afterStamp) {
    startMillis = afterStamp / 1_000_000 * 1000;
  }

  void begin() {
    Arrays.fill(before, 0);
    before[TIME] = startMillis;
    bits.clear();
    rows = 0;
  }

  /// Adds a row that holds its own times and version.
  void add(PositionCursor row) {
    add(row, new RowLog.Batch(0, 0, Hindrance.NONE), Hindrance.NONE);
  }

  /// Adds a row to the track. Its batch and its operator's hindrance give what it lacks.
  void add(PositionCursor row, RowLog.Batch batch, Hindrance ofOperator) {
    long arrival = batch.arrival();
    Rules own = row.rules();
    Rules judgedBy = own == null ? Arrival.rules(arrival) : own;
    boolean exact = !judgedBy.isBeforeV4();
    // Choosing between numbers, not objects, lets the compiler leave this one unallocated.
    Hindrance ofEntry = batch.hindrance().and(ofOperator);
    long stoodMillis = own == null ? ofEntry.stoodMillis() : row.hindrance().stoodMillis();
    long terms = own == null ? ofEntry.terms() : row.hindrance().terms();
    long received =
        row.receivedAtMillis() == ABSENT ? Arrival.receivedMillis(arrival) : row.receivedAtMillis();
    long logged =
        row.loggedAtMillis() == ABSENT ? Arrival.loggedMillis(arrival) : row.loggedAtMillis();
    int has =
        ALWAYS
            | (logged == ABSENT ? 0 : 1 << VERSION)
            | (exact ? ClusterEvent.MORE : row.event().ordinal()) << EVENT_SHIFT
            | (row.seq() == ABSENT ? 0 : 1 << SEQ)
            | (row.timeMillis() == ABSENT ? 0 : 1 << TIME)
            | (row.epoch() == ABSENT ? 0 : 1 << EPOCH)
            | (row.floor() == ABSENT ? 0 : 1 << FLOOR)
            | (row.accuracyDm() == UNKNOWN ? 0 : 1 << ACCURACY)
            | (row.speedDmps() == UNKNOWN ? 0 : 1 << SPEED);
    if (rows == RUN_ROWS
        || (rows > 0 && (has != (fields & ~SPARSE) || (exact && judgedBy != rules)))) {
      writeRun(false);
    }
    rules = judgedBy;
    fields = (rows == 0 ? 0 : fields) | has;
    fields |= logged == ABSENT || logged == received ? 0 : 1 << LOGGED;
    fields |= stoodMillis == 0 ? 0 : 1 << STOOD;
    fields |= terms == 0 ? 0 : 1 << TERMS;
    int at = rows++;
    columns[SEQ][at] = row.seq() - at;
    columns[TIME][at] = row.timeMillis();
    columns[EPOCH][at] = row.epoch();
    columns[FLOOR][at] = row.floor();
    columns[ACCURACY][at] = row.accuracyDm();
    columns[SPEED][at] = row.speedDmps();
    columns[LAG][at] = received - lagOrigin(row.timeMillis());
    columns[VERSION][at] = row.loggedAtMillis() == ABSENT ? batch.version() : row.markedVersion();
    columns[LOGGED][at] = logged - startMillis;
    columns[STOOD][at] = stoodMillis;
    columns[TERMS][at] = terms;
    columns[LAT][at] = row.latE7();
    columns[LON][at] = row.lonE7();
  }

  /// The track, whose bits are valid until the next [#begin]. It has at least one row.
  CodedTrack finish(long rank, byte[] key) {
    writeRun(true);
    return new CodedTrack(rank, key, bits.array(), 0, bits.finish());
  }

  private void writeRun(boolean last) {
    bits.reserve(4 + COLUMNS * (1 + ColumnCodec.mostPuts(rows)));
    boolean more = has(VERSION);
    int shown = fields & ((1 << OPTIONAL) - 1) & ~(more ? ORDERED : 0);
    bits.put((last ? 1 : 0) | (rows - 1) << 1 | shown << RUN_BITS, RUN_BITS + OPTIONAL);
    if (more) {
      if (rules.has(Provision.ROWS_NAME_THEIR_RULES)) {
        bits.put((rules.number() - Rules.V4.number()) << 2, MORE_BITS);
      }
      bits.put(
          (fields & ORDERED) | (has(LOGGED) ? 4 : 0) | (fields >>> EVENT_SHIFT) << 3, MORE_BITS);
    }
    if (isExact()) {
      bits.put(fields >>> STOOD & ((1 << EXACT_BITS) - 1), EXACT_BITS);
    }
    for (int column = 0; column < COLUMNS; column++) {
      if (has(column)) {
        long[] values = columns[column];
        long previous = before[column];
        before[column] = values[rows - 1];
        boolean round = divide(values, ROUND_UNITS[column]);
        bits.put(round ? 1 : 0, 1);
        ColumnCodec.write(values, rows, round ? previous / ROUND_UNITS[column] : previous, bits);
      }
    }
    rows = 0;
  }

  /// Divides the values by the unit if that loses nothing. The units are spelled out, since
  /// dividing by a constant takes only a multiplication.
  private boolean divide(long[] values, int unit) {
    for (int i = 0; i < rows; i++) {
      if (unit == 1 || (unit == 10 ? values[i] % 10 : values[i] % 1000) != 0) {
        return false;
      }
    }
    for (int i = 0; i < rows; i++) {
      values[i] = unit == 10 ? values[i] / 10 : values[i] / 1000;
    }
    return true;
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
        long received = lagOrigin(time) + columns[LAG][i];
        out.add(
            track.key(),
            0,
            value(EPOCH, i, ABSENT),
            has(SEQ) ? columns[SEQ][i] + i : ABSENT,
            time,
            (int) columns[LAT][i],
            (int) columns[LON][i],
            (int) value(ACCURACY, i, UNKNOWN),
            (int) value(SPEED, i, UNKNOWN),
            value(FLOOR, i, ABSENT),
            received);
        if (has(VERSION)) {
          long logged = has(LOGGED) ? startMillis + columns[LOGGED][i] : received;
          if (isExact()) {
            Hindrance hindrance = Hindrance.of(value(STOOD, i, 0), value(TERMS, i, 0));
            out.markLogged(logged, columns[VERSION][i], rules, hindrance);
          } else {
            out.markLogged(logged, columns[VERSION][i], ClusterEvent.of(fields >>> EVENT_SHIFT));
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
        long unit = in.take(1) != 0 ? ROUND_UNITS[column] : 1;
        ColumnCodec.read(in, columns[column], rows, before[column] / unit);
        for (int i = 0; i < rows; i++) {
          columns[column][i] *= unit;
        }
        before[column] = columns[column][rows - 1];
      }
    }
  }

  private long value(int column, int row, long missing) {
    return has(column) ? columns[column][row] : missing;
  }

  private boolean has(int column) {
    return (fields & 1 << column) != 0;
  }

  private boolean isExact() {
    return fields >>> EVENT_SHIFT == ClusterEvent.MORE;
  }

  private long lagOrigin(long timeMillis) {
    return timeMillis == ABSENT ? startMillis : isExact() ? timeMillis : timeMillis / 1000 * 1000;
  }
}
