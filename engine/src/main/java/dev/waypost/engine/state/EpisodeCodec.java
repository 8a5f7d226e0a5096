package dev.waypost.engine.state;

import static dev.waypost.engine.state.Episodes.EPOCH_UNOBSERVED;
import static dev.waypost.engine.state.Episodes.FLAG_BITS;
import static dev.waypost.engine.state.Episodes.LINGERED;
import static dev.waypost.engine.state.Episodes.NONE;
import static dev.waypost.engine.state.Episodes.OPENING_WORDS;
import static dev.waypost.engine.state.Episodes.SEQ;
import static dev.waypost.engine.state.Episodes.TIME;
import static dev.waypost.engine.state.Episodes.USERS;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import org.jspecify.annotations.Nullable;

/// The bytes of one device's [Episodes]. A pair of a device that has stood since it appeared takes
/// a byte or two.
///
/// ```
/// openings | pairs | revisions in the margin
/// pair: varint rise in zone:*, other opening:1, lingered or revised:1 | what those two call for
/// ```
final class EpisodeCodec {
  private EpisodeCodec() {}

  /// @param order null to leave the openings as they lie, as release 0.5.0 did
  static byte[] encoded(Episodes of, @Nullable OpeningOrder order) {
    ByteWriter bytes = new ByteWriter(64 + 3 * of.size + 2 * of.openingsEnd);
    encode(of, order, bytes);
    return bytes.toByteArray();
  }

  static void encode(Episodes of, @Nullable OpeningOrder order, ByteWriter out) {
    int openings = order == null ? of.openingsEnd / OPENING_WORDS : order.take(of);
    out.varint(openings);
    long seq = 0;
    long time = 0;
    for (int number = 0; number < openings; number++) {
      int at = order == null ? number * OPENING_WORDS : order.opening(number);
      out.signed(of.openings[at + SEQ] - seq).signed(of.openings[at + TIME] - time);
      out.varint(of.openings[at + EPOCH_UNOBSERVED]);
      seq = of.openings[at + SEQ];
      time = of.openings[at + TIME];
    }
    out.varint(of.size);
    int zone = 0;
    int opening = 0;
    for (int pair = of.next(NONE); pair != NONE; pair = of.next(pair)) {
      int at = of.openingOf(pair);
      int own = order == null ? at / OPENING_WORDS : order.number(at);
      boolean other = own != opening;
      boolean marked = of.lingered(pair) || of.revised(pair) != 0;
      out.varint((of.zone(pair) - zone) * 4L + (other ? 2 : 0) + (marked ? 1 : 0));
      zone = of.zone(pair);
      opening = own;
      if (other) {
        out.varint(opening);
      }
      if (marked) {
        out.varint(of.revision(pair) - zone);
        out.varint(of.openingNumber(pair) * 2L + (of.lingered(pair) ? 1 : 0));
      }
    }
    out.varint(of.inMarginCount);
    for (int i = 0; i < of.inMarginCount; i++) {
      out.varint(of.inMargin[i]);
    }
  }

  /// Replaces the contents of some episodes, and returns them.
  static Episodes decode(ByteReader in, Episodes of) {
    of.clear();
    of.openingsEnd = in.count() * OPENING_WORDS;
    of.openings = of.openingsEnd <= of.openings.length ? of.openings : new long[of.openingsEnd];
    long seq = 0;
    long time = 0;
    for (int at = 0; at < of.openingsEnd; at += OPENING_WORDS) {
      seq += in.signed();
      time += in.signed();
      of.openings[at + SEQ] = seq;
      of.openings[at + TIME] = time;
      of.openings[at + EPOCH_UNOBSERVED] = in.varint();
      of.openings[at + USERS] = 0;
    }
    of.size = in.count();
    of.end = of.size;
    if (of.size > of.pairs.length) {
      of.resize(of.size);
    }
    readPairs(in, of);
    for (int left = in.count(); left > 0; left--) {
      of.addInMargin(in.count());
    }
    return of;
  }

  /// Fills `pairs`, and counts the users of each opening.
  private static void readPairs(ByteReader in, Episodes of) {
    long zone = 0;
    int opening = 0;
    for (int pair = 0; pair < of.size; pair++) {
      long head = in.varint();
      zone += head >>> 2;
      opening = (head & 2) == 0 ? opening : in.count() * OPENING_WORDS;
      of.openings[opening + USERS]++;
      of.pairs[pair] = zone << 32 | (long) opening << FLAG_BITS;
      if ((head & 1) != 0) {
        int revision = (int) zone + in.count();
        long numberAndLingered = in.varint();
        of.setRevised(pair, revision, (int) (numberAndLingered >>> 1));
        of.pairs[pair] |= (numberAndLingered & 1) * LINGERED;
      } else if (of.revised.length > 0) {
        of.revised[pair] = 0;
      }
    }
    for (int at = 0; at < of.openingsEnd; at += OPENING_WORDS) {
      if (of.openings[at + USERS] == 0) {
        of.free(at);
      }
    }
  }

  /// How many episodes an encoding holds.
  static int countIn(ByteReader encoded) {
    for (int left = encoded.count() * (OPENING_WORDS - 1); left > 0; left--) {
      encoded.varint();
    }
    return encoded.count();
  }
}
