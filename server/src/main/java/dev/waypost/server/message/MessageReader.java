package dev.waypost.server.message;

import dev.waypost.formats.position.BadRow;
import dev.waypost.formats.position.FlatMessages;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.model.MalformedException;
import dev.waypost.model.PositionWriter;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Makes rows of one message from a tracker or a queue. Its shape says what it is, whichever way it
/// came. For one thread at a time.
///
/// Never throws for bad input. These senders deliver in order and repeat a message until it is
/// acknowledged, so one that can never be read must not hold up all that follow it.
public final class MessageReader {
  public static final int MAX_MESSAGE_BYTES = 1 << 20;
  public static final String TOO_LARGE = "a message may hold 1 MiB at most";

  private interface Rows {
    /// Reads on a little, or returns false at the end.
    boolean next(PositionWriter out) throws IOException;
  }

  private final byte[] message;
  private final PositionOptions options;
  private final Consumer<String> refused;
  private @Nullable Rows rows;

  /// `refused` is told the cause for each row that is not good.
  public MessageReader(byte[] message, PositionOptions options, Consumer<String> refused) {
    this.message = message;
    this.options = options;
    this.refused = refused;
  }

  /// The words for whatever has kept a message from being read.
  public static String causeOf(Throwable failure) {
    return failure instanceof MalformedException
        ? String.valueOf(failure.getMessage())
        : "the message cannot be read: " + failure.getClass().getSimpleName();
  }

  public void readAll(PositionWriter out) {
    fill(out, Integer.MAX_VALUE);
  }

  /// Adds rows until `out` holds at least `bytes`, and returns false once the message has ended.
  /// Each row repeats its ids, so the rows can be a hundred times the message.
  public boolean fill(PositionWriter out, int bytes) {
    try {
      if (rows == null) {
        if (FlatMessages.read(message, options, out, this::refuse)) {
          rows = _ -> false;
          return false;
        }
        rows = begin();
      }
      while (out.size() < bytes) {
        if (!rows.next(out)) {
          return false;
        }
      }
      return true;
    } catch (IOException | RuntimeException | StackOverflowError e) {
      refused.accept(causeOf(e));
      return false;
    }
  }

  private Rows begin() throws IOException {
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new MalformedException(TOO_LARGE);
    }
    return OsmAndJson.fits(message)
        ? new OsmAndJson(message, options, refused)::next
        : PositionReader.openMessage(message, options, this::refuse)::next;
  }

  private void refuse(BadRow row) {
    refused.accept(row.toString());
  }
}
