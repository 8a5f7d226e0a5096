package dev.waypost.server.tracker;

import dev.waypost.formats.PositionOptions;
import dev.waypost.formats.PositionReader;
import dev.waypost.model.MalformedException;
import dev.waypost.model.PositionWriter;
import java.util.function.Consumer;

/// What a message from a tracker or a queue holds.
public enum MessageFormat {
  /// Our own fields, as JSON, NDJSON or CSV.
  POSITIONS,
  /// What Traccar forwards.
  TRACCAR,
  /// The JSON form of the OsmAnd protocol.
  OSMAND;

  static final int MAX_MESSAGE_BYTES = 1 << 20;
  static final String TOO_LARGE = "a message may hold 1 MiB at most";

  /// Adds the message's good rows to `out`, and tells `refused` the cause for each other.
  ///
  /// Never throws for bad input. These senders deliver in order and repeat a message until it is
  /// acknowledged, so one that can never be read must not hold up all that follow it.
  void read(byte[] message, PositionOptions options, PositionWriter out, Consumer<String> refused) {
    try {
      if (message.length > MAX_MESSAGE_BYTES) {
        throw new MalformedException(TOO_LARGE);
      }
      switch (this) {
        case POSITIONS ->
            PositionReader.readMessage(
                message, options, out, row -> refused.accept(row.toString()));
        case TRACCAR -> TrackerJson.readTraccar(message, options, out);
        case OSMAND -> TrackerJson.readOsmAnd(message, options, out, refused);
      }
    } catch (MalformedException e) {
      refused.accept(String.valueOf(e.getMessage()));
    }
  }
}
