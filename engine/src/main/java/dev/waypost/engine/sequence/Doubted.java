package dev.waypost.engine.sequence;

import dev.waypost.engine.recall.Verdict;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import java.util.ArrayDeque;
import java.util.Deque;

/// The positions of a device that are set aside until each has been looked up, as they came.
public final class Doubted {
  /// @param hash see [Recent#hash(Fix)]. Its `seq` may have been ignored since
  public record Entry(Fix fix, long floor, long hash) {
    public static Entry of(Fix fix, long hash) {
      return new Entry(fix.copy(), fix.floor, hash);
    }

    void writeTo(StateWriter out) {
      fix.writeTo(out.bytes);
      out.bytes.i64(floor).i64(hash);
    }

    static Entry readFrom(StateReader in) {
      return new Entry(Fix.readFrom(in.bytes()), in.bytes().i64(), in.bytes().i64());
    }
  }

  public final Deque<Entry> entries = new ArrayDeque<>(0);

  /// Those on the first of them, once they have been looked up.
  public final Deque<Verdict> verdicts = new ArrayDeque<>(0);

  /// How many have left, which tells one question from the next.
  public long gone;

  public Fix first() {
    return entries.getFirst().fix;
  }

  /// Whether they wait for an answer.
  public boolean areAsked() {
    return verdicts.isEmpty() && !entries.isEmpty();
  }

  void writeTo(StateWriter out) {
    out.each(entries, entry -> entry.writeTo(out));
    out.each(verdicts, verdict -> out.bytes.u8(verdict.ordinal()));
    out.bytes.varint(gone);
  }

  static Doubted readFrom(StateReader in) {
    var doubted = new Doubted();
    in.each(() -> doubted.entries.add(Entry.readFrom(in)));
    in.each(() -> doubted.verdicts.add(Verdict.values()[in.bytes().u8()]));
    doubted.gone = in.bytes().varint();
    return doubted;
  }
}
