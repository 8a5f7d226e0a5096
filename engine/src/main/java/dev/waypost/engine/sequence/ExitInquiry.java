package dev.waypost.engine.sequence;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.storage.ZoneNotes;
import dev.waypost.engine.tick.Limits;
import java.util.SortedSet;
import java.util.TreeSet;

/// What a device has asked and been told about the zones that it has left since it was first heard.
public final class ExitInquiry {
  /// By zone: 1 if it may have left it, or 0 if it had not when it asked.
  public final ZoneNotes answers = new ZoneNotes(1);

  /// The ids of the zones that it waits to hear about, and until when.
  public final SortedSet<String> asked = new TreeSet<>();

  public long deadline = Limits.NEVER;

  public void withdraw() {
    asked.clear();
    deadline = Limits.NEVER;
  }

  /// An estimate.
  long heapBytes() {
    return 100 + answers.heapBytes() + 120L * asked.size();
  }

  void writeTo(StateWriter out) {
    answers.writeTo(out, true);
    out.each(asked, out.bytes::text);
    out.bytes.signed(deadline);
  }

  static ExitInquiry readFrom(StateReader in) {
    var inquiry = new ExitInquiry();
    inquiry.answers.readFrom(in, true);
    in.each(() -> inquiry.asked.add(in.bytes().text()));
    inquiry.deadline = in.bytes().signed();
    return inquiry;
  }
}
