package dev.waypost.engine.sequence;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// How a device stood when a small gap was given up, and the positions that it has taken since.
/// With these a straggler can be judged in its place.
///
/// ```
/// step: each word of the fix, then the catalog version, less that of the step before
/// ```
public final class Retrace {
  /// It is kept until a position is taken this long after its newest gap.
  public static final long SPAN_MILLIS = 40 * Limits.SECOND;

  private static final int MOST_STEPS = 128;
  private static final int WORDS = Fix.WORDS + 1;

  /// A position, and the catalog version in force when it was taken in sequence.
  public record Step(Fix fix, long version) {}

  /// A straggler that may yet be mended, once more steps have been taken.
  public @Nullable Fix straggler;

  /// The device, as `LoneDevice` writes it.
  public byte[] outset;

  private final ByteWriter steps = new ByteWriter(256);

  /// The words of the last step, and room for those of the next.
  private final long[] last = new long[2 * WORDS];

  private int count;
  private long untilMillis;
  private boolean spent;

  public Retrace(byte[] outset) {
    this.outset = outset;
  }

  /// Whether it can serve one more gap.
  public boolean hasRoom() {
    return !spent && count <= MOST_STEPS / 2;
  }

  /// Notes a gap that ends at this time.
  public void awaitBefore(long millis) {
    untilMillis = millis + SPAN_MILLIS;
  }

  /// Returns false if it has been kept for long enough.
  public boolean add(Fix fix, long version) {
    if (spent || count == MOST_STEPS || fix.timeMillis > untilMillis) {
      return false;
    }
    fix.store(last, WORDS);
    last[WORDS + Fix.WORDS] = version;
    for (int i = 0; i < WORDS; i++) {
      steps.signed(last[WORDS + i] - last[i]);
      last[i] = last[WORDS + i];
    }
    count++;
    return true;
  }

  public List<Step> steps() {
    return decode(new ByteReader(steps.array(), 0, steps.size()));
  }

  private static List<Step> decode(ByteReader in) {
    List<Step> all = new ArrayList<>();
    long[] words = new long[WORDS];
    while (in.hasMore()) {
      for (int i = 0; i < words.length; i++) {
        words[i] += in.signed();
      }
      Fix fix = new Fix();
      fix.load(words, 0);
      all.add(new Step(fix, words[Fix.WORDS]));
    }
    return all;
  }

  /// Takes the same steps with a straggler among them.
  public void setSteps(List<Step> all) {
    steps.clear();
    Arrays.fill(last, 0);
    count = 0;
    for (Step step : all) {
      spent |= !add(step.fix, step.version);
    }
  }

  /// Whether just this position has been judged in its place.
  public boolean holds(Fix fix) {
    for (Step step : steps()) {
      if (step.fix.seq == fix.seq && step.fix.timeMillis == fix.timeMillis) {
        return step.fix.latE7 == fix.latE7 && step.fix.lonE7 == fix.lonE7;
      }
    }
    return false;
  }

  /// Whether it serves no more stragglers.
  public boolean isSpent() {
    return spent;
  }

  public void spend() {
    spent = true;
    straggler = null;
  }

  /// Reads what lies so many references away. See `ReadAhead`.
  long touch(int depth) {
    return switch (depth) {
      case 0 -> untilMillis;
      case 1 -> last[0] + last[WORDS] + last[2 * WORDS - 1] + steps.size();
      default -> steps.array()[Math.max(0, steps.size() - 1)];
    };
  }

  /// An estimate.
  long heapBytes() {
    return 350L + outset.length + steps.size();
  }

  void writeTo(ByteWriter out) {
    out.blob(outset).signed(untilMillis).blob(steps.array(), 0, steps.size()).bool(spent);
    out.bool(straggler != null);
    if (straggler != null) {
      straggler.writeTo(out);
    }
  }

  static Retrace readFrom(ByteReader in) {
    var retrace = new Retrace(in.blob());
    retrace.untilMillis = in.signed();
    retrace.setSteps(decode(new ByteReader(in.blob())));
    retrace.spent = in.bool();
    retrace.straggler = in.bool() ? Fix.readFrom(in) : null;
    return retrace;
  }
}
