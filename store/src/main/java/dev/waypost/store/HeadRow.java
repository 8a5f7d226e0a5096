package dev.waypost.store;

import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.store.TrackCodec.HAS_EPOCH;
import static dev.waypost.store.TrackCodec.HAS_FLOOR;

import dev.waypost.model.ClusterEvent;
import dev.waypost.model.Halves;
import dev.waypost.model.Hindrance;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.Rules;

/// A position as a [RowLog] holds it, in five words if it is ordinary.
///
/// ```
/// row    = 24 bits, its batch, 15 each of accuracy and speed plus one, and 10 of shape | lon, lat
///          | seq, time less its batch's time of arrival | KeyWords | extras
/// shape  = 6 bits, which fields it has, as TrackCodec lists them | the four flags below
/// extras = each if its shape has that: epoch | floor | time of arrival | accuracy, speed
///          | seq | time | logged time, rules and event | version | stood | terms
/// ```
final class HeadRow {
  /// Where the key starts.
  static final int KEY = 3;

  private static final int PLACE = 1;
  private static final int SEQ_TIME = 2;

  private static final int OWN_ARRIVAL = 1 << TrackCodec.OPTIONAL;
  private static final int WIDE_MEASURES = OWN_ARRIVAL << 1;
  private static final int WIDE_ORDER = OWN_ARRIVAL << 2;
  private static final int LOGGED_BEFORE = OWN_ARRIVAL << 3;
  private static final int SENT = OWN_ARRIVAL - 1;
  private static final int ONE_WORD_EXTRAS = HAS_EPOCH | HAS_FLOOR | OWN_ARRIVAL | WIDE_MEASURES;
  private static final int EXTRAS = ONE_WORD_EXTRAS | WIDE_ORDER | LOGGED_BEFORE;

  private static final int MEASURE_BITS = 15;
  private static final int MEASURE_MASK = (1 << MEASURE_BITS) - 1;
  private static final int SPEED_SHIFT = 10;
  private static final int ACCURACY_SHIFT = SPEED_SHIFT + MEASURE_BITS;
  private static final int BATCH_SHIFT = ACCURACY_SHIFT + MEASURE_BITS;

  private HeadRow() {}

  /// @param receivedMillis the batch's
  static int shapeOf(PositionBatch batch, int row, long receivedMillis) {
    long seq = batch.seq(row);
    long time = batch.timeMillis(row);
    int accuracy = batch.accuracyDm(row);
    int speed = batch.speedDmps(row);
    long lead = time == ABSENT ? 0 : time - receivedMillis;
    // An absent seq has only its top bit.
    boolean wide = (seq << 1) >>> (Integer.SIZE + 1) != 0 || lead != (int) lead;
    return TrackCodec.fieldsOf(batch.epoch(row), seq, time, accuracy, speed, batch.floor(row))
        | (batch.receivedAtMillis(row) == ABSENT ? 0 : OWN_ARRIVAL)
        | (((accuracy + 1) | (speed + 1)) >>> MEASURE_BITS == 0 ? 0 : WIDE_MEASURES)
        | (wide ? WIDE_ORDER : 0)
        | (batch.isLogged(row) ? LOGGED_BEFORE : 0);
  }

  /// The words of the row that starts there.
  static int length(long[] words, int at) {
    return extrasAt(words, at) - at + extraWords((int) words[at]);
  }

  private static int extrasAt(long[] words, int at) {
    return at + KEY + KeyWords.count(KeyWords.length(words[at + KEY]));
  }

  static int extraWords(int shape) {
    return (shape & EXTRAS) == 0
        ? 0
        : Integer.bitCount(shape & ONE_WORD_EXTRAS)
            + ((shape & WIDE_ORDER) == 0 ? 0 : 2)
            + ((shape & LOGGED_BEFORE) == 0 ? 0 : 4);
  }

  /// Writes all but the key, which is there already.
  static void write(
      PositionBatch batch, int row, int shape, int number, long received, long[] words, int at) {
    words[at] =
        (long) number << BATCH_SHIFT
            | (long) ((batch.accuracyDm(row) + 1) & MEASURE_MASK) << ACCURACY_SHIFT
            | ((batch.speedDmps(row) + 1) & MEASURE_MASK) << SPEED_SHIFT
            | shape;
    words[at + PLACE] = batch.place(row);
    words[at + SEQ_TIME] =
        Halves.pair((int) batch.seq(row), (int) (batch.timeMillis(row) - received));
    if ((shape & EXTRAS) != 0) {
      writeExtras(batch, row, shape, words, extrasAt(words, at));
    }
  }

  private static void writeExtras(PositionBatch batch, int row, int shape, long[] words, int from) {
    int at = from;
    if ((shape & HAS_EPOCH) != 0) {
      words[at++] = batch.epoch(row);
    }
    if ((shape & HAS_FLOOR) != 0) {
      words[at++] = batch.floor(row);
    }
    if ((shape & OWN_ARRIVAL) != 0) {
      words[at++] = batch.receivedAtMillis(row);
    }
    if ((shape & WIDE_MEASURES) != 0) {
      words[at++] = Halves.pair(batch.accuracyDm(row), batch.speedDmps(row));
    }
    if ((shape & WIDE_ORDER) != 0) {
      words[at++] = batch.seq(row);
      words[at++] = batch.timeMillis(row);
    }
    if ((shape & LOGGED_BEFORE) != 0) {
      var whole = new PositionCursor().wrap(batch.array(), batch.offset(row), batch.length(row));
      whole.next();
      writeLogging(Logging.NONE.orThatOf(whole), words, at);
    }
  }

  private static void writeLogging(Logging own, long[] words, int at) {
    long timeAndRules = own.loggedMillis() << Byte.SIZE | own.rules().number();
    words[at] = timeAndRules << ClusterEvent.BITS | own.event().ordinal();
    words[at + 1] = own.version();
    words[at + 2] = own.hindrance().stoodMillis();
    words[at + 3] = own.hindrance().terms();
  }

  private static Logging readLogging(long[] words, int at) {
    long timeAndRules = words[at] >> ClusterEvent.BITS;
    return new Logging(
        0,
        timeAndRules >> Byte.SIZE,
        words[at + 1],
        Rules.of(timeAndRules & 0xff),
        ClusterEvent.of(words[at]),
        Hindrance.of(words[at + 2], words[at + 3]));
  }

  /// Adds a row to the codec's track, whose operator had the `own` hindrances.
  static void code(
      long[] words, int at, Logging[] batches, HindranceLog.Changes own, TrackCodec codec) {
    long first = words[at];
    int batch = (int) (first >>> BATCH_SHIFT);
    Logging logging = batches[batch];
    if ((first & EXTRAS) != 0) {
      codeWithExtras(words, at, logging, own.at(batch), codec);
      return;
    }
    Hindrance hindrance = logging.hindrance().and(own.at(batch));
    codec.startRow((int) first & SENT, logging, logging.receivedMillis());
    codec.setHindrance(hindrance.stoodMillis(), hindrance.terms());
    codec.setSent(
        0, seqOf(words, at), timeOf(words, at, logging), words[at + PLACE], measuresOf(first), 0);
  }

  private static void codeWithExtras(
      long[] words, int start, Logging ofEntry, Hindrance ofOperator, TrackCodec codec) {
    int shape = (int) words[start];
    int at = extrasAt(words, start);
    long epoch = (shape & HAS_EPOCH) != 0 ? words[at++] : 0;
    long floor = (shape & HAS_FLOOR) != 0 ? words[at++] : 0;
    long received = (shape & OWN_ARRIVAL) != 0 ? words[at++] : ofEntry.receivedMillis();
    long measures = (shape & WIDE_MEASURES) != 0 ? words[at++] : measuresOf(words[start]);
    long seq = (shape & WIDE_ORDER) != 0 ? words[at++] : seqOf(words, start);
    long time = (shape & WIDE_ORDER) != 0 ? words[at++] : timeOf(words, start, ofEntry);
    if ((shape & LOGGED_BEFORE) != 0) {
      Logging own = readLogging(words, at);
      codec.startRow(shape & SENT, own, received);
      codec.setHindrance(own.hindrance().stoodMillis(), own.hindrance().terms());
    } else {
      Hindrance hindrance = ofEntry.hindrance().and(ofOperator);
      codec.startRow(shape & SENT, ofEntry, received);
      codec.setHindrance(hindrance.stoodMillis(), hindrance.terms());
    }
    codec.setSent(epoch, seq, time, words[start + PLACE], measures, floor);
  }

  private static long seqOf(long[] words, int at) {
    return words[at + SEQ_TIME] >>> Integer.SIZE;
  }

  private static long timeOf(long[] words, int at, Logging ofEntry) {
    return ofEntry.receivedMillis() + Halves.low(words[at + SEQ_TIME]);
  }

  private static long measuresOf(long first) {
    return Halves.pair(
        ((int) (first >>> ACCURACY_SHIFT) & MEASURE_MASK) - 1,
        ((int) (first >>> SPEED_SHIFT) & MEASURE_MASK) - 1);
  }
}
