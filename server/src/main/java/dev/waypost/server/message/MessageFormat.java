package dev.waypost.server.message;

import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.model.MalformedException;
import dev.waypost.model.PositionWriter;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// What a message from a tracker or a queue holds.
public enum MessageFormat {
  /// Our own fields, as JSON, NDJSON or CSV.
  POSITIONS,
  /// What Traccar forwards.
  TRACCAR,
  /// The JSON form of the OsmAnd protocol.
  OSMAND;

  public static final int MAX_MESSAGE_BYTES = 1 << 20;
  public static final String TOO_LARGE = "a message may hold 1 MiB at most";

  /// Adds the message's good rows to `out`, and tells `refused` the cause for each other.
  ///
  /// Never throws for bad input. These senders deliver in order and repeat a message until it is
  /// acknowledged, so one that can never be read must not hold up all that follow it.
  public void read(
      byte[] message, PositionOptions options, PositionWriter out, Consumer<String> refused) {
    open(message, options, refused).fill(out, Integer.MAX_VALUE);
  }

  /// The same in parts. Each row repeats its ids, so the rows can be a hundred times the message.
  public Reading open(byte[] message, PositionOptions options, Consumer<String> refused) {
    return new Reading(this, message, options, refused);
  }

  /// The words for whatever has kept a message from being read.
  public static String causeOf(Throwable failure) {
    return failure instanceof MalformedException
        ? String.valueOf(failure.getMessage())
        : "the message cannot be read: " + failure.getClass().getSimpleName();
  }

  private interface Rows {
    /// Reads on a little, or returns false at the end.
    boolean next(PositionWriter out) throws IOException;
  }

  /// One message that is being read. For one thread at a time.
  public static final class Reading {
    private final MessageFormat format;
    private final byte[] message;
    private final PositionOptions options;
    private final Consumer<String> refused;
    private @Nullable Rows rows;

    private Reading(
        MessageFormat format, byte[] message, PositionOptions options, Consumer<String> refused) {
      this.format = format;
      this.message = message;
      this.options = options;
      this.refused = refused;
    }

    /// Adds rows until `out` holds at least `bytes`. Returns false once the message has ended.
    public boolean fill(PositionWriter out, int bytes) {
      try {
        if (rows == null) {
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
      return switch (format) {
        case POSITIONS ->
            PositionReader.openMessage(message, options, row -> refused.accept(row.toString()))
                ::next;
        case TRACCAR ->
            out -> {
              TrackerJson.readTraccar(message, options, out);
              return false;
            };
        case OSMAND -> new OsmAndJson(message, options, refused)::next;
      };
    }
  }
}
