package dev.waypost.formats.position;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.formats.value.Slice;
import dev.waypost.model.MalformedException;
import dev.waypost.model.PositionWriter;
import java.util.function.Consumer;

/// Reads a message that is one of [FlatObjects], as most from trackers and queues are. A
/// [PositionReader] costs twice as much to set up as its first row does, so each thread keeps one
/// of these. Both must read such a message just the same.
public final class FlatMessages {
  private static final int MAX_BYTES = 2 << 10;
  private static final ThreadLocal<FlatMessages> OF_THREAD =
      ThreadLocal.withInitial(FlatMessages::new);

  private final Slice line = new Slice();
  private final PositionBuilder row = new PositionBuilder(PositionOptions.DEFAULT);
  private PositionOptions named = PositionOptions.DEFAULT;
  private FlatObjects objects = new FlatObjects(named.names());
  private char[] chars = {};

  private FlatMessages() {}

  /// Adds or refuses the message's row. Returns false, having done nothing, for any other message.
  public static boolean read(
      byte[] message, PositionOptions options, PositionWriter out, Consumer<BadRow> refused) {
    return message.length > 1
        && message.length <= MAX_BYTES
        && message[0] == '{'
        && message[1] == '"'
        && !options.isFile()
        && OF_THREAD.get().readRow(message, options, out, refused);
  }

  private boolean readRow(
      byte[] message, PositionOptions options, PositionWriter out, Consumer<BadRow> refused) {
    if (!options.hasNamesOf(named)) {
      named = options;
      objects = new FlatObjects(options.names());
    }
    row.startOver(options);
    if (!objects.read(lineOf(message), row)) {
      return false;
    }
    try {
      if (!row.isPassedOver()) {
        row.writeTo(out);
      }
    } catch (MalformedException e) {
      refused.accept(new BadRow(1, String.valueOf(e.getMessage())));
    }
    return true;
  }

  /// Without the line's end, if it has one.
  private Slice lineOf(byte[] message) {
    String text = new String(message, UTF_8);
    int end = text.length();
    if (chars.length < end) {
      chars = new char[2 * end];
    }
    text.getChars(0, end, chars, 0);
    while (chars[end - 1] == '\n' || chars[end - 1] == '\r') {
      end--;
    }
    return line.wrap(chars, 0, end);
  }
}
